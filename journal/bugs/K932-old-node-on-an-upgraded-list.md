# K932: a node of 0.10 serves on an upgraded fixed list

State: Open

An independent test of the operator's tools found it. A node of 0.10 that was down at `kvpact upgrade --force` came back and served, and `kvpact status` exited with 0. No loss was seen.

**Cause.** In etcd the map's editors drain such a node ([K712](K712-old-node-in-an-upgraded-store.md)). A list has no editor, and no other part compared a node's release with the store's.

**Fixed so far.** `kvpact status` shows it as `degraded`, and exits with 1. It goes by the level of the other nodes' files, since an emptied node only presumes the level in force. The changelog and the manual say what happens on a list.

**Left to try.** Replicas could refuse a node below the level in their log. That was not built: a list cannot be drained, so the node's blocks would miss. And an upgrade's entry can come back
to a list that was set up anew with 0.10, as in K851, which would then have no node at all.

**Test.** `tests/upgrade/test_returning_nodes.py` has two for `status`, and one for keeping the node out that is expected to fail.

**Cost.** One more field in a node's counters.
