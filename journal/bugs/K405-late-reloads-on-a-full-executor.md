# K405: An executor with too many requests serves reloads late

State: Open

**Found by** a measurement of overload. 40-70% of the reloads that it still serves are late, and nearly all if the replica spans machines. `kvpact check` can take its refusals for violations.

**Cause.** [Its design entry](../full-loop.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_under_load.py](../../tests/known_bugs/test_under_load.py), expected to fail.
