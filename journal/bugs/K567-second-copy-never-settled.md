# K567: A stand-in's second copy may never hear its verdict

State: Fixed

**Found by** the simulation. If an executor died after a stand-in node took the second copy, that copy was never served, and took room until it was evicted.

**Cause.** Only the executor that ordered the copy knew of the stand-in.

**Fix.** The first node knows too, and passes the verdict on, once. If that is lost as well, the copy stays an orphan, which only takes room: the first node makes the second copy at its usual place in any case.

**Test.** [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py).

**Cost.** One more message for each offload whose usual second is away.
