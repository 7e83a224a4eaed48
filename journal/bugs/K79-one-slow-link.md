# K79: one node's slow link to etcd kept every node from its lease

Found by an independent test of the operator's tools.

**How it showed.** With 0.6 s a call on one link, nothing was stored 60 s after a short outage.

**Cause.** That node's key lapsed before it could answer the roll call, and it registered again for
ever. The roll call had no end.

**Fix.** A node answers the roll call as it registers, and renews its key at once if that was slow.
A slow node is the last choice to call the roll. A roll call waits at most 20 s for a node that
keeps turning up without an answer.

**Test.** `tests/membership/test_slow_nodes.py`; the simulation has a steady delay for it.

**Cost.** None.

**What is left.** A node whose calls take nearly the whole timeout may itself fail to keep a lease.
