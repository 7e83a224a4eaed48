# K900: a drive that is restored into a new container serves erased blocks

State: Fixed

An independent test of K891's fix found it. While the node that had the ban was down, 30 of 60 erased chains hit. The node also vouched for another restored one, which made it 45.

**Cause.** A new container has no seal, so since K891's fix it trusts its drives if the machine has not rebooted. That reopens a part of K6.

**Fix.** A drive's log has a seal too, of its inode, its time of change and the boot's id. A node in a new container goes by that, if all its drives agree.
Sealing the note itself would not do, since a restore of only the files that differ can leave that one as it is.
A second test found that a drive which answered late was still trusted. A node with such a drive and no note now counts as being of any age.

**Test.** tests/faults/test_restored_machines.py, which also has K891's case.

**Cost.** One more small file on each drive, written without a sync after each addition to its log. A snapshot that keeps inodes and their times keeps the seal: see [K6](K6-retirements-missed-or-forgotten.md).
