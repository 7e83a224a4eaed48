# K237: After a restart, a labelled offload waited for an id from before it

**Found by** an independent test of the client.

**How it showed.** A replica had once made an offload with an id. After one executor was killed and replaced, the
next labelled offload of plain keys took the whole `peer_timeout_s`.

**Cause.** Each rank told the leader the last id that it had ever used or refused, so that a labelled offload takes
effect after it. The new process had seen no id, and waited for that call.

**Fix.** A rank names only the last id that it has taken in this epoch. No call outlives its epoch, and a refused
one writes nothing, so there is no order to keep with the others.

**Test.** `test_a_labelled_offload_waits_for_no_id_from_before_a_restart` in `tests/client/test_offload_order.py`;
both cases fail without the fix.

**Cost.** None.

## How it ended

No offload replaces another any more, so ranks keep no order among them. See [exact keys](../exact-keys.md#the-order-of-offloads).
