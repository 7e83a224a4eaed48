# K370: In SGLang's buffer mode, open backups still kept an update from flushing

**Found by** an independent test of the engine adapters, on a whole SGLang server.

**How it showed.** With `--hicache-host-memory-mode buffer_only` and a store 100 ms away, an update answered that it
had not flushed. 6 of 6 later answers came from the old weights' pages in SGLang's own cache.

**Cause.** The fix of [K304](K304-backups-keep-sglang-from-flushing.md) named three of SGLang's tables, and this
mode has others.

**Fix.** The update waits on `transfers_in_flight()`, the very test that SGLang's flush makes.

**Test.** `test_nor_does_any_other_open_transfer` in `tests/engines/test_sglang_stretches.py`.

**Cost.** An update drops that mode's open backups too.
