# K862: On Valkey, the room for expiries that absent servers are owed runs out

State: Fixed

**Found by** the work on K835.

**Cause.** No entry ever leaves the log on Valkey. Once a tenant had left 65,536 debts, its new blocks were still stored, but their time no longer reached an older write on a server that was away.

**Fix.** As on nodes, a blanket then stands for the tenant's further calls. It names the absent server's hash slots, and gives its time to all of the tenant's writes in them, on whichever server or backup they turn up.
While it is open, a server that knows it refuses the writes that it would shorten. Any executor closes it once that server is back: first a receipt goes to all servers in reach, and then a date, after which writes are spared.
A call asks its keeper for the receipt before it relies on a blanket. A call for which not even a blanket can be entered fails.

A keeper that the closing executor cannot reach hears of the receipt only from the next executor that reaches both.

**Test.** test_blankets.py. With no blanket entered, it was seen to get four late hits.

**Cost.** [K877](K877-blanket-drops-retained-blocks.md) now applies to Valkey: blocks that no call named end at that time too. Debts still never leave its log, so they add up over all absences.
For a few seconds after the server's return, that tenant's longer-lived offloads to it fail. Three entries for each tenant, absence and range of hash slots, one of a new kind that 0.10 passes on.
