# K206: a call in the middle of an update leaves a private replica refusing for good

**Found by** an independent test of the core. The first fix of [K8](K8-private-switch-put-off.md) caused it.

**How it showed.** One update ended on all ranks, and no call followed. A call then fell inside the next. Every later call was refused
until somebody passed `same_weights=True`.

**Cause.** Those are also the calls of a program that repeats a switch, so a rank that got a call while it was behind stopped trusting its count.

**Why it stays open.** In one run rank 0 is in the middle of an update, and every later one reaches it first too. In the other it has repeated a
switch, and later updates reach rank 1 first. Both are: 0, 1, 0, a call, 1, 0, 1, and so on. The weights are equal in one exactly when
they differ in the other, so a rule that ever stores mixes weights in one of them. The default is the one that misses.

**An attempt that was undone.** The rule was removed, so that a plain switch was always an update. Programs that follow the manual were then never
refused, but a repeated switch mixed weights again, as a review of the changed tests pointed out.

**Narrowed.** A switch that raised or was cancelled, and is made again, now counts once, and no longer leads here. The obstacle and the log name the way out.

**Test.** `tests/client/test_private_switches.py`, expected to fail.

## How it ended

A replica of several ranks must now name its weights, so the counts of switches are gone, and their tests with them. See [exact keys](../exact-keys.md#names-for-weights).
