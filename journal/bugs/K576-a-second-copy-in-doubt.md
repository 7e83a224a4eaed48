# K576: A second copy in doubt is not given back

State: Fixed

The replica dies before the second hears the verdict, and the owner comes back empty. Partners offer only published writes, so the owner stops refilling without it, and readers no longer ask the second.

**Fix.** Since [K763](K763-eviction-hides-second-copy.md), an exact key that misses at its owner goes on to the second. The copy is still not given back, and other keys do not find a write without a verdict (K181).

**Test.** `tests/simulated/test_found_by_seeds.py`.
