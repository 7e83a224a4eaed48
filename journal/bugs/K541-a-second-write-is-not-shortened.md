# K541: An expiry does not always reach another write of the block on a node that is away

State: Withdrawn

**How it ended.** The promise was withdrawn, and the bug was not fixed. [A write's expiry never changes](../fixed-expiries.md): the first write is still served until its own expiry, and no call claims otherwise.

The rest of this page is about release 0.11.

Found by an independent test of expiry. A prompt's node goes away, and an offload with an earlier `expire_s` stores it anew on another.
The first node returned, and served the first write until that write's own expiry.

**Cause.** The log [keeps that time by the block's name](../unseen-writes.md), but only for 65,536 blocks of a tenant, or 8,192 if only the absent node knew of its longer lives.
Further calls were confirmed with no record.

**What is fixed.** Beyond those, one *blanket* names the tenant, the node and the earliest time. That node drops every write of the tenant that would outlast it, from memory and, by a mark in
each drive's log, from its drives. The census no longer ends without a node.

**What is left.**

- A backup that is put back after its block has left the node. No entry names that write, and the node has paid the debts already. This is what remains of X3.
- A node of 0.10 pays nothing, nor does one that returns after `drain --gone`, or after another has answered at its listed address.
- A reader that can reach only the absent node is served until the partition ends. The call is then `stored`, and no hit is confirmed, but for [K938](K938-new-life-behind-a-partition.md).
- A keeper that has not yet heard of a blanket's receipt relies on that blanket. That matters only if the node stored the block and went away again in that time.
- A power cut may undo the removal from a data directory that is on a disk.

Argument: In one run the cut-off node has no write of the block, and in the other it has one that another replica reads. The offload's executor sees the same in both, and must store new blocks in the first.
The node sees the same whether or not that offload was made. This excuses only the third case.

Argument: In one run a store's only node is stopped, and started a day later. In the other it runs meanwhile, confirms the call for a replica that then ends, and gets back the files of that stop.
It starts from the same files in both, and must serve the block in the first. This excuses the first case only if no other copy of the log is left.

**What failed.** A node that answered a round entered a blanket for itself, as paid, once a minute for each tenant and life. A backup lacks that entry, and pays it when it hears of it.
In the simulation the restored write then missed, 1 s and 900 s after the call. But so did 4 of 4 retained blocks that no call had named. One shortening would cost a restore all of that tenant's longer-lived blocks,
against the promises of retention and of backups. And those entries must stay for as long as a backup might. It was not kept.

Argument: In one run a call names the block that only the backup has, and in the other it names another. Both are evicted, and the store then holds the same unless it keeps every name for ever.
So no bounded record ends the one block and spares the rest. This does not make serving it right: the choice is between this bug and that loss.

**Not tried.** The second, fourth and fifth cases.

**Tests.** `tests/simulated/test_absences.py`, and the simulation's scenario `absences`. The backup is in `tests/known_bugs/test_expiries.py`, expected to fail.

**Cost.** A node that misses that many calls withholds the tenant's longer-lived blocks, and may lose them ([K877](K877-blanket-drops-retained-blocks.md)).
New blocks of such tenants fail once the log has 32,768 blankets. A node of a list whose addresses take over 50 KiB is not told its own, and can save no blanket.
