# K165: a node that was away across the upgrade from 0.2 served replaced writes

**Found by.** An independent test of the operator's tools.

**How it showed.** A proxy led to a stand-in while a node of 0.2 was stopped for its upgrade, and a replica
replaced 200 blocks there. When the proxy led back, all 200 hit with the old write.

**Cause.** The first term after the upgrade took over the old plain keys, however long the node had been away.
Likewise, every IP address that the machine had at the upgrade counted as never having left.

**Fix.** A directory of 0.2 says nothing of when its node last ran, so an upgrade with a stand-in and one
without look the same, and both must miss. The first term now starts empty like any other. `--fixed-address`
is the operator's word that there was no stand-in, and keeps the keys. An IP address counts as never having
left only if the kernel added it before the directory was made. The kernel's stamps were half a second behind
the monotonic clock on the test machine, which is far less than a move takes.

**Test.** `tests/faults/test_address_moves.py`. It replaces a test which asserted that the first term keeps
the old keys.

**Cost.** Behind a name or a proxy, the plain keys of a 0.1 or 0.2 directory start empty at the upgrade,
unless the node has `--fixed-address`. That is [K59](K59-plain-keys-of-0.2.md).
