# K234: a graceful stop of a replica's unit loses blocks that others stored

**Found by** an independent test of the client.

**How it showed.** SIGTERM went to every process of a replica, as systemd sends it. Each rank handled it and closed. Keys that were being rewritten were then absent.

**Cause.** Keepers and executors died of the signal, all at once, so no rank learned the verdicts.

**Fix.** They ignore SIGTERM, SIGINT and SIGHUP, since they end with their rank anyway. A courier does not. On kvpact's own nodes, ranks that end without
a verdict for any other reason now [tell the node so](K181-verdict-dies-with-its-replica.md).

**Test.** `tests/faults/test_last_verdicts.py`.

**Cost.** Only SIGKILL ends an executor by hand, and the bench's `stop` sends that to one.
