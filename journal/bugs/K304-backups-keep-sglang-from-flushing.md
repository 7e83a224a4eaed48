# K304: Open backups kept SGLang from flushing after an update

**Found by** an independent test of the engine adapters, on a whole SGLang server.

**How it showed.** With a store 100 ms away, or a frozen executor, an update of an idle server answered that it had
not flushed. 6 of 6 later answers came from the old weights' pages in SGLang's own cache.

**Cause.** SGLang flushes only while no backup is open, and sends them one at a time. A backup had no deadline.

**Fix.** Before an update, the backend is turned off, and the scheduler's thread takes the answers of the open
backups, which now end at once. A write that is under way is cancelled, and an executor that holds it is replaced. A
`/flush_cache` with no update still fails while backups are open, which harms no answer.

**Test.** `test_open_backups_keep_no_update_from_flushing` in `tests/engines/test_sglang_stretches.py`, which has a
stand-in for the tree's taking of answers. The finder's script passes on a whole server, in both cases.

**Cost.** An update drops the open backups. With a frozen executor it starts `peer_timeout_s` and 2 s later, and at
most 10 s.
