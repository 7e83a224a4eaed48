# K877: A node that misses too many earlier expiries drops blocks that none of them named

State: Fixed

**How it ended.** [A write's expiry never changes](../fixed-expiries.md), so no debt, bill or blanket is made. The test is in `tests/retention/test_fixed_expiries.py`. A blanket that 0.11 has left unpaid still costs its blocks.

The rest of this page is about release 0.11.

It was the price of the fix of [K541](K541-a-second-write-is-not-shortened.md), and was known when that was made. No wrong answer comes of it.

**How it showed.** A tenant had used several values of `expire_s`. While a node or a drive was away, even for a restart, it stored over 65,536 blocks with less than its longest.
That node then dropped the tenant's longer-lived blocks, also retained ones.

**Cause.** The log has no room for more names, so the node could not know which of its blocks were meant.

**What is fixed.** The node now withholds those blocks. Each executor keeps the names that had no room, as a *bill* under a blanket of its own, and brings it. Once all bills have come, the node serves the rest again.
A node keeps such names for a late drive. With 115,200 blocks stored during a restart, all 600 other retained blocks hit 6.8 s after the node's start, and no shortened one did (one run, three listed nodes).

**What was rejected.** Keeping the blocks just until the earliest time saves only minutes, and a call could meanwhile be told `retained` for one of them.

**What is left.** The blocks are still dropped if a bill is lost: its executor ends, overflows or stays cut off for 5 minutes, or the node restarts before it has all bills and drives. So they are on a drive that was left out of the flags,
and once the log has 8,192 blankets. A write that awaits its verdict when the node returns gets the earliest time.

Argument: In one run the lost bill named a block of the absent node, and in the other it named other blocks. The store holds the same in both. The block must miss in the first, and
refusing those calls would let one absent node stop the tenant (K806). So it misses. This excuses only a bill that has overflowed, and only from the earliest of its times on.

On Valkey there are no bills, and debts never leave the log. So there a blanket always [gives its time to the tenant's blocks](K862-valkey-debts-run-out.md) in the absent server's hash slots. The argument does not excuse that.

**What failed.** With withheld blocks left in the ledger, a restart before the bill served the shortened ones, since the blanket counts as paid.
With no limit on debts, so that no bill is needed, one log took 128 MiB for a million names and then had no room for a ban. That is 17 s of the peak load.

**Left to try.** Bills and open doubts could be saved, and an executor that closes could leave its bills with a node.

**Tests.** `tests/simulated/test_bills.py`, `tests/membership/test_owed_expiries.py`, and the scenario `absences`. What is left is in `tests/known_bugs/test_expiries.py` and `tests/known_bugs/test_valkey.py`, expected to fail.

**Cost.** Up to 64 MiB in each executor while a node is away, and 32 MiB in a node while a drive is. The withheld blocks miss for some seconds. Each bill adds two records for each tenant to the logs of that node's drives.
If the absent node has missed the census, every expiring offload asks all nodes until a bill overflows.

**A further attempt on Valkey** had a blanket only withhold blocks, until the owed names had arrived. All 3,000 other blocks hit again within 31 s in three runs, and only 970 in a fourth. It is not in the code: that run was not traced, and no independent test saw it.
