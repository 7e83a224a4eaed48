# K211: plain keys wait for the operator after all nodes were replaced at once

**Found by** the fix of [K4](K4-restore-unnoticed.md), whose cost it is.

**How it shows.** Every node dies, or is stopped with a data directory, and new ones start on other machines. They
serve placed keys, and fail plain keys until an old node is back or `kvpact drain --gone` is run for one. That breaks
promise 6. `kvpact status` and the nodes' logs name the command.

**Cause.** The newcomers cannot tell a dead member from one that will return with a backup of etcd. If they took
writes, it would then serve the ones that they had replaced.

**What spares the wait.** One old node that still runs, or comes back; one that was stopped with SIGTERM and had no
directory; a successor at its socket; or one on its machine that finds its note, as after a reboot. A refused
connection is no proof, since a firewall gives one too.

**Test.** `tests/membership/test_succession.py`, marked as expected to fail. The story `storm` now has the operator
give that word, and only for nodes that have no process.

**How it ended.** Newcomers wait for nobody. An old node that returns only adds its blocks: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_a_rank_that_has_lost_all_its_nodes_finds_the_new_ones` in `tests/membership/test_changes.py`.
