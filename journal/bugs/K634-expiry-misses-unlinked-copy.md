# K634: On a large quiet list, an earlier expiry never reaches a copy's node

State: Fixed

Found by an independent check of clients' records under faults. With 17 nodes, the other home served a prompt 15 s after its time.

**Cause.** Entries of the log went only to nodes with an open link.

**Fix.** As for [K627](K627-expiry-misses-second-write.md): the call asks every node.

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** Links to all nodes.
