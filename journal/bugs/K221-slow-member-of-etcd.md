# K221: nodes stayed with one slow member of etcd, and served no plain keys

**Found by** an independent test of the operator's tools.

**How it showed.** One of three members took 0.9 s a call. The nodes that had picked it had no lease for as long.

**Cause.** The client moved on only after a call had failed. But a round of such calls outlasts the node's key.

**Fix.** It also moves on after two calls in a row of over 0.5 s, at most once in 5 s.

**Test.** `tests/membership/test_logins.py`.

**Cost.** While all of etcd is slow, each node opens a connection every 5 s.
