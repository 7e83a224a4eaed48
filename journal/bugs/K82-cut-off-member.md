# K82: a rank that picked a cut-off member of etcd never became ready

Found by an independent test of the operator's tools.

**How it showed.** 2 of 12 new replicas kept dialling nodes that had left.

**Cause.** A rank reads one member's own copy, and moved to another only after an error.

**Fix.** Each look goes to the next member.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** None.
