# K1267: A lent node, a lost note of the clock and one damaged file each cost sound blocks

State: Open

**Found by** reading the manual's caveats. Each still shows in this release, and nothing was built for any.

| Case | Cause | What is left to try |
|---|---|---|
| A node that another store has borrowed hides the lender's blocks | Its ban looks like one of this store's under an earlier list, which must hold. See [foreign bans](../foreign-bans.md) | Nothing, unless fixed lists get names. Nothing is deleted, and emptying the node ends it |
| A node with no note of its clock deletes blocks early, by the time that its reboots took | Its timer begins again at the date. The note is now on every drive and in the cache folder too, so all copies must be lost | Begin at the latest time of any stored write. Drives list theirs only after the timer has begun |
| A damaged ledger, header or log empties a data directory | The ledger has one digest for all records, and a damaged log may have lost a ban | Keep the blocks as old ones when only the log is damaged, until a whole log vouches for them. Check the ledger record by record |

**Tests.** The first three in [test_forgetting.py](../../tests/known_bugs/test_forgetting.py), expected to fail. The first two are simulated.
