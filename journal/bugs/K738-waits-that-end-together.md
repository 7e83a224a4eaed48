# K738: Thousands of waits that end together hold up other calls

State: Fixed

Found by an independent test of the client and the executor. With 3,000 of them, a lookup took 0.6 s.

**Cause.** All their last walks begin in one turn.

**Fix.** A turn begins last walks for at most 32 questions. They need no budget, so they follow each other at once.

**Test.** `tests/simulated/test_waits.py`.

**Cost.** None. The walks take as much CPU as before, so the last of thousands still ends late: see [K795](K795-paused-node-prolongs-a-wait.md).
