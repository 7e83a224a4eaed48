# K954: a spare that was emptied is refilled after a return to the earlier list, and later serves erased blocks

State: Fixed

An independent test of the fixes of bans and dates saw it in one run, on c444e420. The list went from `a,b` to `a,c` and back. `c` was emptied and started, and `a` refilled it. `erase --gone` exited with 0, and on `a,c` 30 of 30 erased prompts hit. Its control passed.

**Cause.** A list that is taken back replaces the later one only after 10 minutes, and [K942's fix](K942-node-that-has-left-is-refilled.md) begins only then.

**Fix and test.** None yet. It was not run on older code.

## How it ended

The spare is still refilled, but it [hides the erased blocks](../foreign-bans.md) once its list is used again. The test is in tests/tenants/test_foreign_bans.py.
