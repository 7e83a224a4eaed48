# K900: a drive that is restored into a new container serves erased blocks

State: Open

An independent test of K891's fix found it. While the node that had the ban was down, 30 of 60 erased chains hit. The node also vouched for another restored one, which made it 45.

**Cause.** A new container has no seal, so since K891's fix it trusts its drives if the machine has not rebooted. That reopens a part of K6.

**Fix.** None has been tried. The note on the drive could name a file's inode and time of change, which a restore does not keep.
K891's fix stays: without it, a rollout of the default chart hides all blocks while one node is dead.

**Test.** `tests/known_bugs/test_bans.py`, expected to fail. It does not show the vouching.
