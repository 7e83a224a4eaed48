# K709: a bad sector in kvpact.blocks kills the node
State: Fixed

Found by an independent test of the disk tier. It died of SIGBUS at each reload of that block.

**Cause.** Every such signal was taken for a full file system.

**Fix.** An unreadable page becomes a hole, or failing that private zeros, so its blocks fail their checksums. The kernel's own reads raise no signal, so a thread reads the file once after the start. A sector that goes bad later under a large slice still closes the reader's link until its room is reused.

**Test.** tests/store/test_unreadable_data_dir.py.

**Cost.** A data directory on a disk is read once after each start. A page that is used during a passing error may be lost.
