# K1046: On Valkey, an offload fails if the write that it finds expires during the call

State: Open

**Found by** the independent check of 0.12, once in 106,982 calls. With no fault, a block of an offload with an `expire_s` failed as `incomplete_write`, which promise 7 does not allow.
No answer is wrong and nothing is lost. The block has expired, and can be stored again.

**Cause,** from reading the code. Such a call ends by asking whether each write that it has found ends in time. Valkey has deleted an expired write by then, and answers that it is absent.
The executor cannot tell that from the eviction of a longer write, so it fails the block (`executor/operations/amendments.py`). Without an `expire_s` the same call succeeds.

A node remembers the ends of the writes that an open offload has found. The test's story ends as `hit` on simulated nodes.
But the simulation's check excuses `incomplete_write` whenever a write of the block may expire during the call, so its seeds would not show this on nodes.

**Fix.** None was tried. Valkey could judge the write's end when it first finds it.

**Test.** [test_expiring_rival.py](../../tests/known_bugs/test_expiring_rival.py), expected to fail. It needs real time, so it repeats its story until the bug shows, up to 30 times.
