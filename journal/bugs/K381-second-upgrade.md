# K381: After going back to 0.5, the next upgrade emptied nodes again

**Found by.** An independent test of the operator's tools.

**How it showed.** A store began under 0.6 and went back to 0.5, which stored 1,000 blocks. After the next upgrade
none was found, in 3 of 3 runs.

**Cause.** Release 0.5 has other names for such a node's blocks, so its writes replace none of the earlier ones. Release 0.6 started
empty, since it could otherwise serve a replaced write. That check went when blocks stopped changing, and the bug was thought to have gone with it.
But the import of old directories looked only for 0.6's names. A store that the real releases had written showed that.

**Fix.** The node's old record in etcd shows which release served last, and the import takes the blocks under that release's names.

**Test.** `test_a_store_that_went_back_from_release_0_6_to_0_5_opens_whole` in `tests/migrations/test_released_nodes.py`.
