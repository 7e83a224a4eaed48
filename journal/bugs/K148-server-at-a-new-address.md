# K148: a Valkey server that restarted at a new address was never used again

**Found by.** An independent test of Valkey as the store.

**How it showed.** A third of all blocks failed for good, though the cluster had healed.

**Cause.** Such a server goes on listing itself at its old address, and the executor believed that over the
address at which it had just answered.

**Fix.** A server that answers keeps the address at which it does, whatever any list says. The first list is
still taken as it is, since a seed may lead to several servers.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None.

**An independent test of the fix** found it again where one server took another's old address. Slots are now
moved by their member's name.
