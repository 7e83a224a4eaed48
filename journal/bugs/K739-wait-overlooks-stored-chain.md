# K739: A wait ends 0.95 s after its chain is stored

State: Fixed

Found by an independent test of the client and the executor. The writer's run began at a new fork point.

**Cause.** A wait looks only where its last walk expected the next block.

**Fix.** A wait also repeats its walk's questions to the holders of its hits, as peeks. It walks again if they show a new fork point, or a hit has gone.

**Test.** `tests/simulated/test_waits.py`.

**Cost.** Up to a quarter of the waits' budget of questions.
