# K772: a node whose drive file was deleted goes on promising retention
State: Fixed

Found by an independent test of the first fixes. It stayed `ok`, and a restart lost all retained blocks.

**Cause.** Nothing checked that the open file still had a name.

**Fix.** As K673: its syncs fail, so the drive is sick.

**Test.** tests/disk/test_late_drives.py.

**Cost.** None.
