# K1300: `erase` and `quota` never succeed on a sound drive whose syncs take 0.4 s

State: Open

**Found by** an independent test: 5 of 5 erasures exited with 1, and none with syncs of 0.05 s.

**Cause.** A node answers after 0.5 s that the entry is in force but not saved. The commands take that for final, and a repeat makes a new entry.

**Tried.** Nothing. The commands should send the same entry again for as long as the drive is not sick.

**Test.** [test_slow_drives.py](../../tests/known_bugs/test_slow_drives.py), expected to fail. It shows the command's side, for a store in etcd.
