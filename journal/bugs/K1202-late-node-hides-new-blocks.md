# K1202: A node that returns late hides blocks that were stored after the power cut

State: Fixed

**Found by** an independent test of the operator's steps. 38 of 100 new chains missed once a third node was back, while the fourth stayed away.

**Cause.** It took the blocks that were handed to it for old, since they were written before its own start.

**Fix.** A piece that its giver serves is new. See [the design](../whole-logs-and-old-writes.md).

**Test.** [test_quarantine.py](../../tests/store/test_quarantine.py).
