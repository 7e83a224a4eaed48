# K933: An offload on a stalled connection used nearly all of its 2 s

State: Fixed

**Found by** a review of the tests' margins. `test_a_link_that_stalls_among_slices_fails_only_its_own_blocks` took 1.84 to 1.94 s, where promise 3 allows 2.

**Cause.** One connection may stand still for 1.5 s, and a trace showed two more delays. The node reports on a slow put once a heartbeat, so its last word came 0.18 s
after the stall, and the count began only then. And each look counted for at most a tick, though every tick is a little late. That added 0.07 s on idle cores, and would add more on busy ones.

**Fix.** During a slow put, the age that a report may have counts as silence. A look counts for up to two ticks (`NodeLink.silent_s`).

| Three runs each, s | Before | After |
|---|---|---|
| Offload | 1.88-1.89 | 1.59-1.68 |
| Reload | 1.61-1.62 | 1.53-1.54 |

**Test.** `test_a_stalled_stripe_is_given_up_in_time_despite_late_ticks_and_reports` in `tests/transfer/test_stripes.py`, with a clock of its own. Five of its six cases failed before.

**Cost.** A put on a lossy link may be given up after a stall of 1.3 to 1.5 s, where it had 1.5 to 1.7. In an independent test, one of 1.3 s was borne, and one of 1.33 s was not.
