# K745: a path that ends in a carriage return makes a new drive
State: Fixed

Found by an independent test of scenarios from public reports. A start script with CRLF hid all blocks.

**Cause.** Paths were taken as they came.

**Fix.** `--disk` and `--data-dir` refuse control characters, white space at an end, and `,/`.

**Test.** tests/disk/test_late_drives.py.

**Cost.** Such a folder must be renamed.
