# K163: four slow callers kept every scrape from a node

Found by an independent test of the store node.

**How it showed.** No scrape was answered while four connections sent a byte a second.

**Cause.** Four threads served all callers, and the timeout was for each read.

**Fix.** Each caller has a thread, up to 16. Beyond that the oldest is closed.

**Test.** `tests/operations/test_slow_scrapers.py`.

**Cost.** A thread is started for each scrape.
