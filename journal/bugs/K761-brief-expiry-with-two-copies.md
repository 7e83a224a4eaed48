# K761: An offload of two copies fails if its blocks expire before it ends

State: Fixed

Found by an independent test at the brief's sizes. With `expire_s=0`, every block failed as `no_second_copy`.

**Cause.** An expired write cannot be copied, and that counted as a failed second.

**Fix.** Once the call's `expire_s` is over, its blocks need no copy.

**Test.** `tests/simulated/test_long_calls.py`.

**Cost.** None.
