# K143: a `Path` in `sys.path` kept an executor from starting

**Found by** an independent test of the client. Opening raised `TypeError`, and so did every attempt to replace a
keeper.

**Cause.** All entries were joined into `PYTHONPATH`.

**Fix.** Entries that are no `str` are left out, as imports leave them out.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** None.
