# K209: a node started empty at an upgrade

**Found by.** A test of the earlier formats, which failed once on a loaded machine.

**How it showed.** The node took an unsealed witness for outdated.

**Cause.** The test's. It wrote the header in place, as a restore does, where a node renames it. That passed only if it
came within 20 ms of the node's last new file; with 30 ms of sleep it always failed. Neither the witness's times nor a
reused port had a part. Directories of the real releases 0.1 to 0.5, on a tmpfs and on a disk, opened whole with six busy
processes on three cores.

Reading that path showed a real loss, [K218](K218-stop-during-the-upgrade.md).

**Fix.** The test renames its header, after a wait that would have failed it.
