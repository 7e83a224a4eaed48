# K607: On Valkey, a block missed just after `stored` if its hash slot had moved

State: Fixed

**Found by** a fault test that failed now and then. For up to 0.25 s the slot's new server called the block `absent`, to reloads and matches.

**Cause.** After trouble, `stored` is reported before the verdict has arrived, and readers are meant to wait. They waited only for a doubt in a Lua variable, which stayed on the old server.

**Fix.** In a cluster a doubt is also a key in the block's hash slot. It moves and replicates with the write, and lasts until its verdict, or until its writer counts as stuck (7 s without progress). The test that failed is unchanged.

**Test.** [test_resharding.py](../../tests/valkey/test_resharding.py), seen to fail without the fix.

**Cost.** In a cluster, four more commands inside the library for each stored block, and one for each miss. Not timed. None on a lone server.
