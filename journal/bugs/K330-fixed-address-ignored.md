# K330: `?fixed-address` was ignored after a rolling change

**Found by** an independent test of the Valkey changes.

**How it showed.** The next gap without replicas dropped all plain keys.

**Cause.** In the fix of [K3](K3-valkey-serves-a-replaced-write.md), one dial without the option bound the server for as
long as its term went on.

**Fix.** It binds the server only until others have dialled for a whole term without it.

**Test.** `tests/valkey/test_terms.py`.

**Cost.** None was seen.

**What is left.** A replica of this release that comes and goes beside an idle fleet of 0.4, which makes no calls, still
costs the plain keys. It is the loss in [K15](K15-valkey-loses-its-blocks.md).
