# K1207: With encryption keys and no secret, Valkey's courier and a router are refused

State: Fixed

**Found by** an independent test. A link broke as a replica closed, and its 8 stored blocks missed for good. A router found none of the blocks that a replica had stored.

**Cause.** A link checks that its slices are protected when it opens. Neither the courier nor a router was given the keys' ids, so both seemed to have no protection.

**Fix.** The courier gets its replica's ids. A router moves no slice, and makes no such check.

**Test.** [test_loopback.py](../../tests/valkey/test_loopback.py). The courier's test has stand-ins for its parts; the run that found the bug, on real processes, now passes.
