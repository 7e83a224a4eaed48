# K24: a directory on a disk could kill its node, and makes it slow to exit

**Found by.** An independent test of the store node.

**How it showed.** On a full btrfs the node died of SIGBUS. One of 8 GiB on a disk took 0.89 s to exit.

**Cause.** btrfs needs new space for each write, even to a file that was allocated. And the kernel unmaps small pages one
by one, before it closes the process's port.

**Fix.** New files get the attribute that makes btrfs write them in place.

**Test.** `tests/store/test_data_dir.py` checks that it is asked for in time. The first script passes on btrfs.

**What is left.** The slow exit had no attempt. Giving up the port and the lock first would let a successor start, but a
supervisor waits for the exit. ZFS has no such attribute, and btrfs copies once more after each snapshot.
