# K396: A prompt of plain keys that is larger than the store evicts its own start

State: Open

**Found by** a review of the tests. A prompt that is larger than the store evicts its own start, unless one call has listed its keys in order.

**Cause.** A node learns a prompt's order only from a call that lists its keys. Learning it from evicted ids is left to try. [Its design entry](../long-chains.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_long_chains.py](../../tests/store/test_long_chains.py), expected to fail.
