# K1203: `drain --gone` does not end the withholding, and `status` exits with 0

State: Fixed

**Found by** an independent test of the operator's steps. 60 of 60 chains still missed 30 s after the command, until another replica connected.

**Cause.** A rank learned from a node's greeting whether it withheld, and a node that was given old blocks later told nobody. `status` knew nothing of it.

**Fix.** A rank vouches for every node whose log is not whole, and tries again when the map changes. `status` names the nodes that are awaited. See [the design](../whole-logs-and-old-writes.md).

**Test.** [test_log_exchange.py](../../tests/transfer/test_log_exchange.py) and [test_restored_machines.py](../../tests/faults/test_restored_machines.py).
