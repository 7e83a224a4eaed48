# K203: a node's own pause was taken for an outage of etcd

**Found by** the membership simulation, in seed 19 of `breaks`.

**How it showed.** All nodes had short breaks in turn, behind a proxy that hides etcd's processes. The roll call
waited only 5 s for the last ones, and plain keys started empty.

**Cause.** A key that outlasts a lease shows that etcd stood still. One node was paused just after etcd had answered,
so that old answer seemed to show this.

**Fix.** The time counts up to the question, and the key must be the same one.

**Test.** `tests/membership/test_restores.py`.

**Cost.** None.
