# K1295: A drain evicts from a node's old drive while its added drives are empty

State: Fixed

**Found by** an independent test. 32 of 400 chains were lost, with the node's drives 52% full.

**Cause.** A run's drive was chosen by a hash, however full it was.

**Fix.** A move's blocks go to the drive with the most room if their own has under an eighth left.

**Test.** `test_a_drain_evicts_from_no_drive_while_another_has_room` in [test_moves.py](../../tests/disk/test_moves.py).

**Cost.** Such a run may lie on two drives.
