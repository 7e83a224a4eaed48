# K515: A listed node with drives and no directory takes terms before the upgrade is finished

**Open.** No wrong answer comes of it.

**How it shows.** A node of a fixed list has `--disk`, and no `--data-dir` or a new one. It is restarted with 0.10, and a replica stores a block with `retain_s`
or another term. Release 0.9 then refuses the drive, although `kvpact upgrade` has not run. To go back, remove the drive's file, and so its blocks.

**Cause.** Only a directory or a map records which level is in force. Without either, a node takes its store for a new one.

**What would close it.** A new drive could get the label of version 2 whenever level 11 is in force. One of version 1 would then mean level 10.

**Test.** `tests/known_bugs/test_upgrades.py`, expected to fail.
