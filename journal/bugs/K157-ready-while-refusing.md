# K157: the metrics said ready while a rank refused all work

Found by an independent test of the operator's tools.

**How it showed.** After a refused switch, or while a private generation waited for a rank,
`kvpact_rank_ready` was 1. So its alert could not fire.

**Cause.** The metrics read only the executor's state, and those refusals are the scheduler side's.

**Fix.** That side marks a switch in the channel, and the metrics read that and the rank's token.

**Test.** `tests/operations/test_ready_metric.py`.

**Cost.** None.
