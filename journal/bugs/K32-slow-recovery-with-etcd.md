# K32: recovery took over 10 s when etcd and a node failed together

**Found by** the project's own runs. Its test, a run of `kvpact bench`, passed with the bug there, and is replaced.

**How it showed.** In the simulation, etcd is away for 7 s, and a node loses power meanwhile. Seconds from etcd's
return until the other nodes serve plain keys, over four seeds:

| etcd | Before | After |
|---|---|---|
| Paused | 10.1 to 10.4 | 0.3 to 0.9 |
| Restarted | 5.3 to 5.8 | 5.3 to 5.8 |
| Restarted, and the other nodes too | 12.1 to 13.1 | 12.1 to 13.1 |

**Cause.** The roll call waits for a silent member, which may be behind a short break.

**Fix.** That of [K12](K12-death-during-an-outage.md): no member is needed if etcd has run throughout.

**Test.** `tests/membership/test_restores.py`, where the last row is marked as expected to fail.

**What is left.** The last row. A shorter wait would empty all plain keys for a break of under 10 s. And in every
row, the silent node's own share has a new home only after 10 to 13 s.

**How it ended.** There is no roll call, so living nodes serve throughout. A silent node's own share still moves after about 12 s: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_all_nodes_restart_during_an_outage` in `tests/membership/test_outages.py`.
