# K60: one empty node at a joint restart cost all nodes their plain keys

Found by an independent test of the operator's tools.

**How it showed.** Three nodes were stopped and started at once, one with another capacity. No key
hit.

**Cause.** With no node left to vouch, the roll call needed every member's memory.

**Fix.** A node that stops notes when its lease ends. Its next process vouches until then, as the
old one could have. That rests on the same rule as any lease: see K4.

**Test.** `tests/membership/test_restores.py`.

**Cost.** None.

**Nodes that take over 5 s** to come back have no lease left. They are covered by the fix of
[K12](K12-death-during-an-outage.md), since etcd has run throughout. If all of etcd restarts too, what is left of K12
applies.
