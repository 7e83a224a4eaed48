# K405: An executor with too many requests serves reloads late

State: Open

**Found by** a measurement of overload. 40-70% of the reloads that it still serves are late, and nearly all if the replica spans machines. `kvpact check` can take its refusals for violations.

**Cause.** [Its design entry](../full-loop.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_under_load.py](../../tests/known_bugs/test_under_load.py), expected to fail.

**In release 0.11,** the test offers 9,000 blocks a second to one executor of 2 ranks, on four cores. It failed 2 runs of 2, with 16,190 and 14,276 violations of `failed`. So it shows the check's
mistake, and does not measure the late reloads. Two like runs on two cores had no violation: full cores excuse every refusal.
