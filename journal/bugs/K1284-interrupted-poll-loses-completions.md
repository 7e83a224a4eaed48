# K1284: An `AsyncExecutor` whose poll is interrupted never lets its program end

State: Fixed

**Found by** an independent test. With a signal handler that calls `sys.exit()`, 3 of 28 busy schedulers hung.

**Cause.** Completions that an interrupted poll had taken never reached their futures, and a cancelled task waits for its own.

**Fix.** After an interruption, and at a cancel, it asks the calls themselves whether they have ended. That test also saw a few hangs with no such call waiting, which were not traced.

**Test.** [test_interrupted_polls.py](../../tests/client/test_interrupted_polls.py).
