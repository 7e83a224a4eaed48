# K18: a node that a thousand ranks dialled at once was silent for up to 34 s

**Found by.** A run on 1,000 machines ([fleet.md](../fleet.md)).

**How it showed.** Its first test passed, because its callers never gave up. Executors give up after 0.8 s, and call
again. With such callers, and a node that shares one core with busy processes, it shows:

| Callers | Share of a core | Before | After |
|---|---|---|---|
| 1,000 | 1/9 | all linked in 2.1 s | 2.7 s |
| 2,000 | 1/9 | 8.9 s | 5.1 s |
| 2,000 | 1/25 | 138 linked after 20 s and 33,000 dials | 1,227 after 20 s |

One run each. A link that was already open never waited over 0.7 s. So the node was silent to those who dialled it, as
the tools in the fleet did.

**Cause.** The kernel's queue gives the oldest caller first. Once it is 0.8 s long, nearly every handshake is with a caller
that is about to give up.

**Fix.** A listener that has been behind for 0.3 s shortens that queue to less than a turn's worth, until the crowd has
gone. The kernel then drops the others' first packets, at no cost to the node.

**What failed.** Accepting all, and greeting the newest first. At 1/9 of a core that was quicker still, but at 1/25 the
accepting alone took all the time: none linked, and an open link waited 3 s.

**Test.** `tests/wire/test_crowds.py`.

**What is left.** A node with so little CPU still takes over 10 s for such a crowd. At 1/25 of a core, 10 s leave 0.2 ms for each
handshake, and the table shows about 0.65 ms. So what is left is the cost of a handshake, which only work on speed can lower. The fleet's run was not repeated.

## In release 0.10

A restart no longer makes a crowd, since idle links are not dialled again ([figures](../many-links.md)). A handshake costs what it did.

**In release 0.11,** `tests/known_bugs/test_under_load.py` has 2,000 callers, a node with 1/25 of a core, and a ping that dials anew each time. It failed 2 runs of 2:
the longest waits were 8.4 and 7.3 s, against a limit of 0.8 s. One run without the callers passed.

Since [K270](K270-starved-node-taken-for-sick.md), an executor allows 0.8 s for each step of a handshake, and not for all together. That was not measured with a crowd.
