# K526: An offload of two copies fails behind a rival with no fault

State: Open

**Found by** the simulation. Seed 23648 ends one as `rival_write`.

**Cause.** [Its design entry](../waiting-for-a-second.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_by_design.py](../../tests/known_bugs/test_by_design.py), expected to fail.
