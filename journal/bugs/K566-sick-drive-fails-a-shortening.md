# K566: On a fixed list, a sick drive fails an offload that shortens an expiry

State: Fixed

**How it ended.** [A write's expiry never changes](../fixed-expiries.md), so no call waits for a drive to save a time. The test is in `tests/retention/test_fixed_expiries.py`.

The rest of this page is about release 0.11.

**Found by** many seeds of the simulation. The offload ends as `node_unhealthy`.

**Cause.** An earlier time is confirmed only once every drive has it. The sick drive may be all that a reboot leaves, and would then serve the block
for too long.

**What failed.** A listed node passed over a sick drive, as one in a map does. In the simulation the call was then confirmed, and after a power cut the drive served all four blocks past that time.
`tests/simulated/test_unconfirmed_expiries.py` keeps that run.

**Left to try.** A rebooted node now withholds its blocks until a rank has read the log of a node that has not rebooted, or of all. So the call could be confirmed once all other nodes have saved the entry.
That needs a new answer to the executor, and does not help a list of one.

**Test.** `tests/simulated/test_found_by_seeds.py`.

Argument: In one run the drive recovers. In the other the power fails first, the node's memory and cache folder are lost, and it starts from that drive while the list's other nodes are down, for a new replica.
Nothing then knows the earlier time, and a listed node must be able to serve alone. The node cannot tell the runs apart when it answers, so it refuses.

A drive that cannot be opened fails no call ([K811](K811-expiry-misses-unopened-drive.md)).
