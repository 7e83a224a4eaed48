# K943: after `erase --gone`, a list of two that returns cannot store that tenant's second copies

State: Fixed

Found by an independent test of the operator's tools. 45 of 90 offloads with `copies=2` failed as `no_second_copy`, with no fault and no end.

**Cause.** The node that had stayed obeyed the erasure, and so refused the copies of the other, which had never heard of the new era. A list took over eras only when a node first learned it.

**Fix.** It also does whenever a replica calls by it, on a node that has served several lists. Eras erase nothing, so no ban reaches another store ([K890](K890-ban-spreads-through-a-lent-node.md)).

**Test.** tests/tenants/test_changed_lists.py. It fails without the fix.

**Cost.** Such a node goes through its erased tenants for each new link of a replica.
