# K717: One odd timeout killed a catalog's thread, and all its callers hung

State: Fixed

**Found by** an independent test of tenants and routers. `peek(timeout_s=Decimal(1))` never returned.

**Cause.** The value was not converted, and nothing failed the open questions.

**Fix.** It is converted. If the thread dies for any reason, its callers get an error, and `obstacle` and the gateway's `/livez` say so.

**Test.** [test_catalog.py](../../tests/routers/test_catalog.py), seen to fail without the fix.

**Cost.** None.
