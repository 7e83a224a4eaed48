# K636: A returning node's drive serves expired blocks for seconds

State: Fixed

Found by an independent check of clients' records under faults. Reloads hit up to 8.9 s after the earlier time.

**Cause.** The node read each block from its drive to learn its age, and served it meanwhile.

**Fix.** A node pays a debt from its indexes, before it answers for that block. See [the design](../unseen-writes.md).

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** A write that is only on a drive counts as earlier than the call. So one that was stored anew behind a partition, and has left
memory, ends too soon.
