# K733: a store of 0.8 gets the newest format without `kvpact upgrade`
State: Fixed

Found by an independent test of the operator's tools. Tenants worked on the old nodes and failed on one that joined.

**Cause.** The migrations wrote the newest format.

**Fix.** They write 0.9's.

**Test.** tests/migrations/test_first_format.py.

**Cost.** Such a store needs `kvpact upgrade`, as the changelog has always said.
