# K894: A roll from 0.10 under load drops a quiet tenant's retained blocks

State: Fixed

Found by an independent test of the fix of K541. One tenant stored 8,192 expiring blocks while a node restarted, and another stored one. The second lost its retained blocks on that node.

**Cause.** Until the census was over, all tenants together had only that many debts before their blankets.

**Fix.** Each has its usual share then too. Beyond it, [K877](K877-blanket-drops-retained-blocks.md) applies.

**Test.** `tests/simulated/test_absences.py`.

**Cost.** A node that is away throughout the census lets the log grow to its full number of debts.
