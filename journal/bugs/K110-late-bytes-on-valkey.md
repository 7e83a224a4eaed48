# K110: late bytes on an abandoned link brought a replaced write back on Valkey

**Found by.** An independent test of Valkey as the store.

**How it showed.** A proxy held up an offload's slices and then its verdict. The executor repeated both, and a
second write was stored. When the proxy delivered what it held, reloads gave the first write.

**Cause.** The library remembered aborted writes but not published ones, so late slices completed the write a
second time.

**Fix.** As in K40. Each client tells the library its serial before it is given work, and every `put` names
it. The library refuses one from any but the caller's latest link. It cannot see links close, so it keeps the
numbers in a bounded table, and refuses a caller that it has forgotten.

The same change keeps a complete write for as long as a block, where it expired after a minute, although it
may have been reported `stored`. Publishing a later write removes it.

**Test.** `tests/valkey/test_late_and_abandoned.py`.

**Cost.** One more request for each new link. The library has changed, which K111 deals with. Replicas of
earlier releases name no serial, and are not fenced.
