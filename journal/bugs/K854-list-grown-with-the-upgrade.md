# K854: a list that grows together with the upgrade keeps no quota and no eras

State: Fixed

An independent test of the operator's tools found it. A tenant with a quota of 0 stored 18 of 40 chains.

**Cause.** Replicas of 0.10 tell a node no list, so it knew no earlier one.

**Fix.** A list succeeds every earlier one whose nodes are unknown. The old nodes keep those quotas in any case.

**Test.** `tests/tenants/test_inheriting_lists.py` has the rule. The find's script, with 0.10's programs, passes.

**Cost.** None.
