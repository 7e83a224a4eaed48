# K396: A prompt of plain keys that is larger than the store evicts its own start

State: Open

**Found by** a review of the tests. A prompt that is larger than the store evicts its own start, unless one call has listed its keys in order.

**Cause.** A node learns a prompt's order only from a call that lists its keys. [Its design entry](../long-chains.md) has what is known, and what was tried.

**Fix.** None. For 0.12, [learning the order from evicted ids](../long-chains.md#learning-the-order-from-evicted-ids) was tried. It cured the loop only on a node with no other traffic, and cost other workloads up to a sixth of their hits.

**Test.** [test_long_chains.py](../../tests/store/test_long_chains.py), expected to fail.
