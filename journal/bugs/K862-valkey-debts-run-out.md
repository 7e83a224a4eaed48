# K862: On Valkey, the room for expiries that absent servers are owed runs out

State: Open

**Found by** the work on K835.

**Cause.** No entry ever leaves the log on Valkey. Once a tenant has left 65,536 debts, its new blocks are still stored, but their time no longer reaches an older write on a server that is away.
Hits and lookups then fail, so an engine repeats a request's expiry and reports the error.

**Fix.** None was built. kvpact's own nodes pay debts, drop them at a horizon, and fall back on dropping a tenant's blocks. Left to try: the same in the library, once no replica of 0.10 shares the log, since its library knows no horizon.

**Test.** [test_valkey.py](../../tests/known_bugs/test_valkey.py), expected to fail.
