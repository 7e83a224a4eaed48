# K1155: A node whose date is behind vouches for a restored one

State: Fixed

**Found by** two independent tests. 19 of 64 and 19 of 60 erased blocks were served, while the node with the ban was only away.

**Cause.** A log was whole since its node's date at the start, and ranks compared that with another node's date of birth.

**Fix.** A log is whole or not. Nodes and ranks pass over any date that release 0.12 gives. See [the design](../whole-logs-and-old-writes.md).

**Test.** [test_log_exchange.py](../../tests/transfer/test_log_exchange.py) for the rank, and [test_restored_machines.py](../../tests/faults/test_restored_machines.py) for the node.
