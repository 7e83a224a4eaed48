# K87: two SIGTERMs close together hung a node

**Found by.** An independent test of the store node.

**How it showed.** 5 of 60 nodes kept their port and their lock, and answered nothing.

**Cause.** The handler took a lock, and the second signal's handler ran inside the first.

**Fix.** The handler is a built-in that only makes a note, which the loop reads. No other handler takes a lock.

**Test.** `tests/store/test_ill_timed.py` sends streams of signals at ten rates.

**Cost.** A node begins to stop up to 25 ms later.
