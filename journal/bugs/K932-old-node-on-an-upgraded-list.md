# K932: a node of 0.10 serves on an upgraded fixed list

State: Fixed

An independent test of the operator's tools found it. A node of 0.10 that was down at `kvpact upgrade --force` came back and served, and `kvpact status` exited with 0. No loss was seen.

**Cause.** In etcd the map's editors drain such a node ([K712](K712-old-node-in-an-upgraded-store.md)). A list has no editor, and no other part compared a node's release with the store's.

**At first.** `kvpact status` shows it as `degraded`, and exits with 1. It goes by the level of the other nodes' files, since an emptied node only presumes the level in force. The changelog and the manual say what happens on a list.

**Fix.** A rank takes a node for sick if it is below the level in the rank's log. That had been put off, since the node's blocks then miss. But the last release serves expired and erased blocks, and a miss is the safe side.
Our first version called that refusal final, and a new replica then failed to start in 1 of 21 runs, if it reached that node first.

**Test.** `tests/upgrade/test_returning_nodes.py` has two for `status`, and one for keeping the node out.

**Cost.** The node's blocks miss until it is upgraded. If a list is set up anew with the earlier release at the same addresses, ranks that still have the old log use none of its nodes, and say why.
Replicas of the earlier release still use such a node.
