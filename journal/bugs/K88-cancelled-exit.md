# K88: a cancel during `__aexit__` left calls hanging

**Found by** an independent test of the client. The calls never returned, and `asyncio.run` never ended.

**Cause.** They were woken only if the wait for `close()` was not cancelled.

**Fix.** The exit outlasts cancels, wakes the calls, and then passes the cancel on.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** A cancel waits for `close()`.
