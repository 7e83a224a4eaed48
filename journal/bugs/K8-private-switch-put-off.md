# K8: ranks with different weights share a private name

**Found by** the project's own simulation, and shown on real ranks by an independent test. Rank 0 has switched
twice and rank 1 once. A name forms, and a block with slices of both weights is stored and hit. So it did if an update
reached rank 0 just after rank 1 had restarted.

**Cause.** A name needed only a fresh token from every rank.

**Attempts.**

- A name needed all ranks to have switched equally often. One odd switch then left the counts apart for good, and it was undone.
- Counting came back, with `same_weights=True` for a switch that is no update. A rank that got a call while it was behind was
  never trusted again. That rule stays, at the cost of [K206](K206-call-inside-an-update.md). But a restarted rank still joined on a plain switch.

**Why a restart needs the caller's word.** Rank 1 reopens. In one run rank 0 then switches to bring it in, and later updates reach rank 1
first. In the other, every update reaches rank 0 first. Both runs are: reopen, 0, 1, 0, 1, and so on. The weights are equal in
one exactly when they differ in the other. So no rule can both keep weights apart and go on after plain switches. The default now misses.

**Fix.** Each rank counts its plain switches from a *base*, and a name needs the same base and count on all. A base is a given name,
or one *pledge* of each rank, made by opening or by `same_weights=True`. A pledge goes into one base only, so a rank that restarts alone
has no base until its peers pledge again. Nor do ranks that restart one after another: the simulation had those mix weights.
The obstacle and the log name that call. More miscounts of the kind are fixed:

- A rank that restarted under a given name which its peers had left counted from that name, as if it had missed no update. An independent test
  of the first fix showed it. Its peers' executors now notice the new opening, so it needs the word too, unless they have all been replaced meanwhile.
- A switch that raised after it had taken effect was counted again when it was retried, as the manual says to. An independent test
  of the client showed that with a cancelled coroutine ([K238](K238-cancelled-switch-counted-twice.md)).
- A rank that had returned to a name and left it again passed for level with one that had left it once.

**Test.** `tests/client/test_private_switches.py`. `tests/simulated/test_private_updates.py` has ranks take updates at any pace, and restart.

**Cost.** After a rank restarts, a private replica has no cache until its caller passes `same_weights=True`. A plain switch used to do,
as the contract said. The tokens between ranks have other fields. The adapters and the load generator name their weights, and are not affected.

## Three more ways, and one rule for them

An independent test of those fixes mixed weights again.

- After a restart, the peers' word made a base with the new rank's opening pledge. If that rank then gave the word too, its fresh pledge stayed
  open, and on an idle replica brought in the next rank that restarted.
- A rank left a given name, and restarted under it before its peers had left it.
- It restarted after they had left it, and their executors were replaced, which forgot that it was new.

**Cause.** Neither a pledge nor a given name said *which* openings it was about. Two special rules stood in for that, in the executor's memory.

**Fix.** Each rank has a *company*, in shared memory: the opening of each rank that was present when it last vouched, or else the first that it met
after that, or after opening. A given name is a base only while all are in each other's company. Pledges make one only then, or if a rank has vouched in
just that company. A rank that closes or dies tells its peers, so the word still covers a rank that has ended and is about to open. Both special rules are gone.

**Test.** The three in `tests/client/test_private_switches.py` that had been expected to fail. `tests/simulated/test_private_updates.py` has each kind as a story,
and mixes updates, restarts that miss one, words, lost executors and cuts at random: 4 of 600 such runs mixed weights before, and none does now.

**Cost.** The word is needed in more cases, all of them after a restart, where the manual had asked for it.

- A rank that restarted under a given name needs it before a private one forms. A test had demanded the opposite, and was replaced: an update that passes the
  rank by while it is down, and reaches its peer late, makes just the calls of that test.
- The word no longer covers a rank that ends after it. If a rank's machine dies, and its peers vouch before they have met its successor, that must vouch too.

**What is left beyond that.** Two things that only the caller knows, and that the manual asks of it.

- A plain switch that stands for no update, under a name that has been used, makes the very calls of an update. It is counted, so the replica refuses work, and the next
  update can mix weights. The test is expected to fail.
- Ranks that open together are taken to hold the same weights, and so is one that was down when its peers gave the word. The same calls come from ranks that do.

## How it ended

A replica of several ranks must now name its weights, so the counts of switches are gone, and their tests with them. See [exact keys](../exact-keys.md#names-for-weights).
