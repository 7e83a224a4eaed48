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

**What was left.** ZFS has no such attribute, and btrfs copies once more after each snapshot. No space can be set aside for that, and a
write through a mapping has no way to fail but a signal.

**How it ended.** The node now catches that signal, and maps its three files again with `MAP_PRIVATE` (`node/volume/detaching.py`). That
copies nothing and keeps every block. The files stay as a kill would have left them, which a start already handles. Two surprises:

- When the kernel writes to such a page for `recvmsg`, the call fails with `EFAULT` and no signal comes. The pump then writes to the
  pages itself, and tries again.
- A tmpfs needs room even to read a hole, so there the holes become anonymous memory.

Writing the ledger by system calls was weighed, and would have left the arena. Starting again without the directory would lose every block.

`tests/store/test_full_file_system.py` stages it with holes in a full tmpfs. On a real btrfs of 300 MB, after a snapshot and with no space
left, the node served all 40 blocks, 10 from before and 30 from after. Killed and started on the still full disk, it served the 10.
ZFS was not tried.
