# K60: one empty node at a joint restart cost all nodes their plain keys

Found by an independent test of the operator's tools.

**How it showed.** Three nodes were stopped and started at once, one with another capacity. No key
hit.

**Cause.** With no node left to vouch, the roll call needed every member's memory.

**Fix.** A node that stops notes when its lease ends. Its next process vouches until then, as the
old one could have. That rests on the same rule as any lease: see K4.

**Test.** `tests/membership/test_restores.py`.

**Cost.** None.

**What is left.** Nodes that take over 5 s to come back. By then the third node may have evicted
them, since a drain or another machine at the address cuts the 60 s short, taken their writes, and
lost its blocks, with etcd restored since. They see the same in both cases. K12 has the argument.
The test marks this case as expected to fail.
