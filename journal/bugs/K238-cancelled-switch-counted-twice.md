# K238: a cancelled private switch that is made again lets two sets of weights share a name

**Found by** an independent test of the client.

**How it showed.** Rank 0's `await switch_generation(None)` was cancelled, and repeated as the manual says. The next update reached rank 1 first,
and a block with slices of both weights was stored and hit.

**Cause.** The cancelled switch went on in its thread, and both were counted.

**Fix.** An update is counted when it is asked for, and the call after one that raised is not. It still draws a new token, so old blocks are
never served, whatever the caller meant.

**Test.** `tests/client/test_private_switches.py`, for a cancel and for an exception at two steps.

**Cost.** A caller that goes on to the next update without repeating a switch that raised, against the manual, is counted one short.

## How it ended

A replica of several ranks must now name its weights, so the counts of switches are gone, and their tests with them. See [exact keys](../exact-keys.md#names-for-weights).
