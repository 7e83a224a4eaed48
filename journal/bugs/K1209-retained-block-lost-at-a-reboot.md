# K1209: A block that was reported as retained is lost at a reboot if the drives' room was full

State: Fixed

**Found by** a review of the manual, which listed it as a limit.

**Cause.** Retention was granted by memory's room alone. A block that no drive could retain stayed pinned in memory, and the ring overwrote its copy.

**Fix.** A node grants a retention only if every working drive has room for it, and for all that are pinned and so ahead of it. A node with no working drive retains as one that has none.
A drive then takes the promise as it takes another node's, since other tenants may have come meanwhile. A renewed block whose place the ring cannot spare is written again.
That last rule was first taken out as needless, and [random orders on crowded drives](../../tests/disk/test_crowded_rings.py) brought it back.

**Test.** [test_retained_reboots.py](../../tests/disk/test_retained_reboots.py), on a fake drive. The first test fails without the fix.

**Cost.** A node with drives no longer retains in memory beyond their room. With several, the fullest decides.
