# A reader's own damage deleted a good block

**Found by.** A review of the client.

**How it showed.** A proxy changed eight bytes of one reload. That missed, as it should, and so did every later one.

**Cause.** The node dropped any write that a reader said had failed its checksum.

**Fix.** The reader says which slice, and what its sum should be. The node drops the write only if its own copy fails.

**Test.** `tests/store/test_damage.py`.

**Cost.** The node's loop hashes one slice for each such report. Part of protocol 6.
