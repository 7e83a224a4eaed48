# K94: `kvpact up` hung after a drain

Found by an independent test of the operator's tools.

**How it showed.** It never printed `store=`, though the store worked.

**Cause.** It waited for all its nodes, and the drained one rightly stayed out.

**Fix.** It leaves drained nodes out of the count.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** None.
