# K903: Saved entries leave thousands of function libraries on Valkey

State: Fixed

**Found by** an independent test of K892's fix. With one server dead, debts left 5,067 libraries on another in 130 s.

**Cause.** Each saving of the log made a library, and none was ever deleted. Valkey goes through all of them to list one.

**Fix.** Whoever finds 32 small libraries loads one with all their entries, and then deletes them. That includes those of earlier releases, and the format is the same.
Their number no longer shows whether there is news, so the library notes which it has read, by name, and only the others are fetched.

**Test.** [test_saved_log.py](../../tests/valkey/test_saved_log.py).

**Cost.** An ACL user needs `+function|delete`. Without it nothing is merged, and all else works.
