# K705: `retire --model` hits another model too
State: Fixed

Found by an independent test of tenants. Both names had ", dtype " in them.

**Cause.** The description was cut at the first such text.

**Fix.** It is cut at the end of the quoted name. All other names keep their entries.

**Test.** tests/test_revocations.py.

**Cost.** A ban of such a model from 0.10 must be given again.
