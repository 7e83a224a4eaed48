# K625: Two `AsyncExecutor`s on one pool lent the same slot

State: Fixed

**Found by** an independent test of the core. A block was stored with another model's bytes.

**Cause.** Each `SlotAllocator` took all of the pool's slots for free.

**Fix.** What is lent is kept once for each pool. Whoever frees a slot wakes the waiters of all its executors.

**Test.** [test_two_lenders.py](../../tests/client/test_two_lenders.py), seen to fail without the fix.

**Cost.** A new allocator no longer forgets what an earlier one of that pool has lent.
