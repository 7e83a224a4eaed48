# K320: On a shared link of 4 or 10 Mbit/s, healthy nodes fail

**Open.** It appears to be what is left of [K36](K36-lossy-links.md), whose file has the attempts.

**Found by** an independent test of the fix of K207.

**How it shows.** With 8 ranks and 4 nodes, 5 or 6 of the first offload's 8 blocks fail as `node_unhealthy`. Release 0.5 is worse.

**Cause.** The link's queue overflows, and a connection then stays silent for longer than a cut one may be waited for.

**Test.** `tests/known_bugs/test_under_load.py`, expected to fail.

## In release 0.10

Still open. With an executor for each rank, one of two runs lost 8 of 17 blocks (0.9: 12). With one executor for all, neither release lost any.

**In release 0.11,** the test has 8 executors and 8 nodes, and offers a link of 4 Mbit/s eight times what it carries. It failed 2 runs of 2, with 61 and 41 violations of `taken_for_sick`.

A node is [no longer blamed for one silent connection](K36-lossy-links.md#one-silent-connection). That left 8 violations in one run: the calls still fail.
