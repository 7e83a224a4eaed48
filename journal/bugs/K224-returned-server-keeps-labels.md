# K224: a Valkey server that came back kept the labels of slots that it had lost

**Found by** an independent test of Valkey as the store.

**How it showed.** A later, healthy reshard lost 466 of 466 moved blocks.

**Cause.** The server was passed over while it was failed, so it never yielded. Its stale label then stood against the
true one.

**Fix.** A member that is passed over is emptied when it is next used (see [K3](K3-valkey-serves-a-replaced-write.md)).
Until then it vouches for no label.

**Test.** `tests/valkey/test_departures.py`.

**Cost.** As for K3.
