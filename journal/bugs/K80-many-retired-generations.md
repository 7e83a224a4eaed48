# K80: tens of thousands of retired generations took every lease away

Found by an independent test of the operator's tools.

**How it showed.** With 32,000 to 40,000, every call of every node timed out for good.

**Cause.** Each node read them all in one call, at each change of the map, each retirement and after
each failure.

**Fix.** `last-retired` lists the latest 16 ids. A reader adds those to its copy and checks the
count. Only if that differs does it read all, in pages of 1,000, and it goes on where a failure
stopped it.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** One more call for each retirement, and up to 256 bytes more in a snapshot.
