# K24: a directory on a disk could kill its node, and makes it slow to exit

**Found by.** An independent test of the store node.

**How it showed.** On a full btrfs the node died of SIGBUS. One of 8 GiB on a disk took 0.89 s to exit.

**Cause.** btrfs needs new space for each write, even to a file that was allocated. And the kernel unmaps small pages one
by one, before it closes the process's port.

**Fix.** New files get the attribute that makes btrfs write them in place. And a thread lets go of the mapped pages whenever they
are over 256 MiB, so there is little to unmap, after a kill too. A full node of 4 GiB on ext4 was gone after 0.01 and 0.02 s, where it
took 0.17 s. Giving up the port first would not have helped a supervisor, which waits for the exit.

**Test.** `tests/store/test_unmapping.py`. `tests/store/test_data_dir.py` checks that the attribute is asked for in time. Both first
scripts pass.

**Cost.** On a disk, a page that is used again has to be mapped again.

**What is left.** ZFS has no such attribute, and btrfs copies once more after each snapshot. No space can be set aside for that, and a
write through a mapping has no way to fail but a signal. Writing the ledger by system calls would turn it into an error, but could then not even
record a withdrawal. That was not tried.
