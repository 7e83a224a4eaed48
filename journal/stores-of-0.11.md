# Opening what release 0.11 stored, and going back to it

Release 0.12 makes a write's expiry fixed, and gives each write a store date and a key id. Two things had to be decided for stored data.

## Where the two new fields go

| Option | What it would have meant |
|---|---|
| A new flag in the ledger, and regions with wider entries, from `kvpact upgrade` on | This was the plan. But a new store keeps the earlier formats until that command too, since an emptied node cannot tell a new store from one that is being upgraded (K732). So the new rule for clocks would have been off by default |
| The same, from a node's first expiring write on | An emptied node could no longer go back, which is K732 again |
| **Where 0.11 does not look** | Chosen. It needs no switch |

In the ledger they follow a record's last field. On a drive, each run of entries that share them gets a *heading*, which 0.11 takes for a note on a block that it lacks. A run is usually one offload's blocks, so that costs 98 bytes for each offload that has either field.
If 0.11 rewrites a record or carries a block forward, the write becomes an old one again. Directory format 10 and drive format 4 only keep 0.11 out.

The drive's index needs both fields, to pass over a write without reading it. At worst it now takes 175 bytes a block (measured), which is 16 more.

**A near miss.** A directory's version was changed in place, one digit for another. With 10 that would have overwritten the comma after it, and the node would have started empty. The second digit now takes the room of the final newline.

## Debts, blankets and marks

The plan was one reader that only filters: keep them in the log, and check each write against them. That fails in four ways:

- A replica of 0.11 takes a debt out of the log once every node has saved it.
- A node that goes back takes each saved debt for paid, and would serve its block late.
- A debt covers only writes that began before its call, and a drive's entry does not say when one did. A filter would have to hide every later write of that name too, after each restart and for good.
- A blanket stands for further calls until its node enters a receipt. A filter would have to hide the tenant's new blocks too.

So `migrations/expiries.py` pays each once, in 0.11's own forms, and then it concerns nobody. Searches only look up stamps and marks. It leaves out what 0.11 did to lose less:

| 0.11 | Now | The price |
|---|---|---|
| Withheld a blanket's blocks until the replica had named those that it meant | Drops them | A tenant's longer-lived blocks on one node, once, if the log was full of debts |
| Read a block's trailer to learn when it began | An earlier process's write counts as earlier than any call | A block that was stored anew, just before a restart, may end early |
| Kept its clock at the date through a reboot | Its timer leaves the reboot out | If a debt comes late, a write from soon after that reboot looks earlier than the call, and may end early |
| Spared a drive that 0.10 had filled after a drain (K897) | It pays that drain's blanket | That drive's blocks, once |

The list of writes that a drive's index has forgotten was to go too. It stays, because replicas of 0.11 may shorten until the upgrade is finished.

**A roll,** measured once on one busy machine: 8 nodes in etcd were restarted 5 s apart, and then upgraded, under a replica of each release whose offloads all had an `expire_s` (`benchmarks.upgrade --nodes 8 --expire-s 600`). The replicas kept 98.0% and 97.6% of their calm hit ratios, with no wrong or lost block.

**What the tests found.** `tests/upgrade/test_old_expiries.py` has the real programs of 0.11 and 0.10 write each scene. A new node that ran without one of its drives confirmed an old replica's earlier expiry, and kept nothing for that drive. It now enters a debt.
A first version no longer emptied a drained node's drives, so one that rejoined could serve a block that had been shortened meanwhile. It does again, until the upgrade is finished.
After a reboot in a new container, a drive paid its debts into no store's log, since none counted as saved yet. That served a block late, and was found by reading.
In that scene under 0.11, the second call left the drive's write its own time if its `expire_s` was longer than the first call's. Probably 0.11 had not counted that drive's blocks among the longer-lived, and so left no debt.
