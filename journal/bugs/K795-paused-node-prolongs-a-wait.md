# K795: A paused node prolongs a short wait

State: Open

Found by an independent test of the client and the executor. A match with `wait_s=0.2` took 0.85 s.

**Cause.** A wait's first walk is never cut short.

Argument: the chain is stored, and its node has not answered the first walk when `wait_s` is over. In one run the node is paused. In the other there is no fault, and
the answer comes a moment later, as after a first dial. The executor sees the same. Promise 2 wants the hits in the second run, so it cannot end in the first.
`deadline_s` chooses the other way. No fix was built.

Likewise the last walk takes up to 0.15 s after `wait_s` (caveat X15), and longer if thousands need the CPU at once. Beginning those earlier is left to try.

**Test.** `tests/simulated/test_waits.py`, expected to fail.
