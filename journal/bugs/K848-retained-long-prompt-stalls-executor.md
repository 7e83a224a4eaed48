# K848: Matches of a long retained prompt stall the executor

State: Fixed

Found by an independent test of the core. Each match of 4,096 blocks that were retained, or had two copies, took 0.25 s in one piece. Twelve at once broke the epoch.

**Cause.** For each piece of the hits, all the chain's originals were sorted, by a key that searched them all.

**Fix.** Originals are indexed by position. Twelve such matches and an offload now take 0.2 s together.

**Test.** `tests/client/test_placing.py`.

**Cost.** None.
