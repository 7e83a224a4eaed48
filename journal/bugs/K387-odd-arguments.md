# K387: Some odd arguments get an obscure error, or none

**Found by** an independent test of the client's interface.

**How it showed.** `deadline_s=10**400` and `max_queued_blocks=2**62` raised OverflowError.
`offload(generation=b"g")` was refused as of another generation. `SlotAllocator.give([0.0])` was accepted, and
broke the next `take`.

**Cause.** A time became a float before it was bounded. The queue had no upper bound, and the two types were not
checked.

**Fix.** A deadline, or the timeout of a wait for results, is cut to 2**32 s first. A queue of over 2**32 blocks,
which would need terabytes, is a ValueError. The wrong types are a TypeError, raised before anything changes.

**Test.** `tests/client/test_api.py` and `tests/client/test_lending.py`.

**Cost.** None measured: one check of a type for each offload, and for each slot that is given back.
