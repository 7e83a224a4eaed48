# K1217: An executor dies of `OverflowError` after 45 s of slight overload

State: Fixed

**Found by** an independent test, on real processes. A pause of 45 s during an overload did the same.

**Cause.** Once its queue is short, a leader opens its share of conversations by a factor of `exp(calm_s²)`. If it keeps dropping a few requests, it stays limited at a share of 1, and the calm goes on growing.

**Fix.** The exponent stops where even the lowest share becomes whole, so no share changes. The six other uses of `exp` have exponents that cannot be positive.

**Test.** `test_a_long_time_with_no_queue_lets_all_in_though_the_core_stays_busy` in [test_welcome.py](../../tests/client/test_welcome.py). Both cases raise that error without the fix.
