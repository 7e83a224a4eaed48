# K142: a private switch was lost while the request ring was full

**Found by** an independent test of the client. Work stayed refused until the next switch.

**Cause.** The executor read the token only when a record told it to.

**Fix.** It reads the token at every tick too.

**Test.** `tests/client/test_full_ring.py`.

**Cost.** One small read a tick.

## How it ended

A replica of several ranks must now name its weights, so the counts of switches are gone, and their tests with them. See [exact keys](../exact-keys.md#names-for-weights).
