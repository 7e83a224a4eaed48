# K916: a restart drops the savings of `--disk-writes 10%`

State: Fixed

Found by an independent test of the core. Blocks then stayed off the drive.

**Cause.** The savings were written to the drive, but read back only for a daily budget.

**Fix.** A share begins with them too.

**Test.** tests/disk/test_node.py.

**Cost.** None.
