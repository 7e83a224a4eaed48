# K130: ended reloads were still fetched, and made Valkey evict its blocks

**Found by.** An independent test of Valkey as the store.

**How it showed.** One rank asked for more reloads with a deadline than its link carried. Hundreds of MiB of
replies waited in Valkey, and 138 of 150 blocks were evicted.

**Cause.** A withdrawn batch gave up its place in the window, but its job stayed queued, and fetched its
slices.

**Fix.** A job that has been abandoned sends nothing.

**Test.** `tests/valkey/test_late_and_abandoned.py`.

**Cost.** None.
