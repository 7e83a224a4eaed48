# K383: New ranks and rebooted nodes need etcd for placed keys

Found by an independent review of [the places where the manual promises less](../weaker-promises.md).

**How it shows.** While etcd is down, a rank on a machine that has never used the store does not become ready. The
contract's promise 7 has no such exception.

**Cause.** Its URL names only etcd, so it has no other source of the nodes' addresses. A rebooted node has lost what
shows that it may go on. Nothing was built: it would take seed nodes in the URL.

**Test.** `tests/membership/test_open_bugs.py`, expected to fail.

**How it ended.** A node starts by its last map and the logs of most nodes. A URL may name nodes to ask, with `?nodes=`: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_a_rank_and_a_node_on_new_machines_start_while_etcd_is_down` in `tests/membership/test_outages.py`.
