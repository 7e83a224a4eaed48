# K673: a drive that is mounted late has its log spoiled
State: Fixed

Found by an independent test of scenarios from public reports. A node started on a bare mount point, and the drive was then mounted. At the next start its log was damaged, and all its blocks missed.

**Cause.** The log was opened by its path for each append, and written at the hidden file's end.

**Fix.** Files are reached through their folder's descriptor. A sync fails once the path no longer leads to the open file. See also K708.

**Test.** tests/disk/test_late_drives.py.

**Cost.** One `stat` for each sync.
