# K209: a node started empty at an upgrade

**Found by.** A test of the earlier formats, which failed once on a loaded machine.

**How it showed.** The node took an unsealed witness for outdated.

**Cause.** The test's. It wrote the header in place, as a restore does, where a node renames it. That passed only if it
came within 20 ms of the node's last new file; with 30 ms of sleep it always failed. Neither the witness's times nor a
reused port had a part. Directories of the real releases 0.1 to 0.5, on a tmpfs and on a disk, opened whole with six busy
processes on three cores.

Reading that path showed a real loss. The upgrade replaced the header and then the witness, and a kill or SIGTERM between
the two left neither proof.

**Fix.** The new witness is made first, as a draft, and whichever start finds the new header puts it in place. The test
now renames its header, after a wait.

**Test.** `tests/store/test_earlier_formats.py` ends the node before each change of a file in turn.

**Cost.** None.
