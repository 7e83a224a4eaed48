# A node in etcd whose list of retirements was full served a retired generation

**Found by.** A review of the membership.

**How it showed.** Only in a test of the fence. etcd holds up to 65,536 retirements, so it takes others besides, such as
those that a node has kept from an earlier store of the same name.

**Cause.** The index refused more than 65,536, and the fence ignored that.

**Fix.** The limit does not apply to what etcd has retired.

**Test.** `tests/store/test_retired_lists.py`.

**Cost.** None.
