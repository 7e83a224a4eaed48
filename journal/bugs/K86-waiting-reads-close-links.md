# K86: a node reset healthy links when 8,192 reads waited for a verdict

**Found by.** An independent test of the store node.

**How it showed.** A quarter to a half of the reads of a stored block failed as `node_unhealthy`.

**Cause.** A waiting request counted as 32 KiB of answers that its client had not read.

**Fix.** Waiting requests have their own limit of 8,192. Beyond it a request is answered at once, as if its wait were
over, and no link is closed.

**Test.** `tests/store/test_ill_timed.py`.

**Cost.** Beyond that limit, a read of a block that is being rewritten misses as `rival_write` without its wait of
0.25 s.
