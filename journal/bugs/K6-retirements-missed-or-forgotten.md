# K6: a retirement missed a node, or a listed node forgot it

Found by a review of the manual's stated limits.

**How it showed.** A node that was drained while cut off from etcd went on serving, though `retire`
exited with 0. A listed node with no data directory took the generation again after a restart.

**Cause.** `retire` did not ask drained nodes. Only a data directory kept the list.

**Fix.** `retire` tells drained nodes too. Every node keeps its list in `/dev/shm`.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** `retire` waits up to 5 s for a drained machine that is silent. A node with no directory
may leave one small file.

## A drained node that is out of reach

This page used to argue that `retire` cannot tell such a node from one that is gone, and so must succeed. It cannot
tell, but it need not succeed: a drain said both "keep it out" and "it is dead", and only the first was checked.

**Fix.** A drain is marked as unheard until the node has stopped serving and has saved that. `retire` needs the word
of such a node, or `kvpact drain --gone`, by which the operator says that it is dead.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** For a dead node, `retire` exits with 1 until the drain has `--gone`.

## A listed node that has lost its files

An independent test of the store node found that, after a reboot, a straggler stored blocks of a retired generation, and they hit.

**Fix.** An executor gathers the retirements of every node that it dials, and of that node's neighbours, and gives a node
those that it lacks. Equal lists are told by their sum, so they cost no bytes. That left a power cut of all machines, which was
held to equal a new store. It does not, if they have disks: each node now copies its list to the cache folder. The copy counts only after
a reboot, so emptying a node still begins a new store.

**Test.** `tests/faults/test_news_of_nodes.py`, and `tests/store/test_reboots.py`, which gives a real node another boot's id.

**Cost.** One emptied node no longer takes a retirement back, and a node that is in two lists passes its retirements to both
([K212](K212-retirements-of-another-store.md)). One `fsync` for each retirement, in the node's loop.

**What is left.** All nodes in an executor's reach have lost their disks too, or `/dev/shm` and their directories with no reboot, and
it has met no other since the retirement. That is how a new store begins, which must take the generation.
No further state helps once every machine that held it is gone. A note on the executors' machines, as [Valkey](K6-valkey-forgets-retirements.md) has, would only
add to those machines. And emptying the nodes would no longer begin a new store, so one that uses a name again would be refused for good.

Valkey's half of this bug has [its own page](K6-valkey-forgets-retirements.md).

## A node that was put back, and a rank that did not know

With one log, a rank brought a node what *it* knew. A new rank, or one that had missed the news, could be served by the
first node that answered, a moment before a slower one told it of the retirement. And a node that returned after a stand-in had
confirmed in its place knew of nothing, which 0.7 had noticed.

**Fix.** One rule, for nodes and Valkey alike: a new link carries no work until the rank has read the other copies anew, that is,
its machine's file and the logs of the other nodes. A listed node also leaves what it confirms in its machine's cache folder, under its address. The next
node there takes it over, once a caller shows that it is in the same list. `retire` now adds to the machine's file with etcd too.

| Option | Why not |
|---|---|
| Wait until most nodes have answered | A list of two would serve nothing while one is down, which breaks promise 7. Most nodes may have been put back too |
| Read the others only when an executor starts | On Valkey a running rank hears of a retirement up to 2 s late |
| Read all nodes of a large store | Idle links are closed there, so each of 1,000 links would open 999 others. A rank reads 15, those that it uses first |
| `retire` refuses a node whose id is new | A stand-in and a replacement look the same, and a node with no directory has a new id at each start. The operator's machine need never have seen the first node |
| A node obeys all that was left at its address | A machine that is reused in another list would lose that list's generation of the same name |

**Test.** `tests/transfer/test_log_exchange.py` and `tests/faults/test_lost_logs.py`.

**Cost.** A new link's first request waits for one more round trip. If another node is silent it waits 0.8 s, or 0.3 s if that one is known to be
away. Open links are not held up. Our first version also waited for a node that answered "still starting", and two tests of joins failed.

## Copies that are silent, or beyond the first 16

A review of the manual showed that passing over those was a choice (caveats X9, X33 and X34, which this ends on kvpact's own nodes). A machine that was put back, cache folder and all, served banned blocks while
the only node with the ban was away.

**Fix.** A ban succeeds only once every node has it. So one node whose log is unbroken is as good as all, and no number of others is. A node withholds its old blocks
until a rank has brought it such a log, or those of all nodes, absent ones too. It stores and serves new blocks meanwhile. A seal, of the log file's time of change and the boot's id,
spares a plain restart that wait. Refusing all work instead would let one dead node stop a store that has lost power.

**Test.** `tests/faults/test_restored_machines.py`, `tests/membership/test_restored_with_etcd.py` and `tests/transfer/test_log_exchange.py`.

**Cost.** If all nodes reboot and one stays away, all earlier blocks miss until it is back or given up on. After such a reboot a rank may dial every node, 16 at a time. One small unsynced write for each addition to a log.

**What is left.**

Argument: (1) A ban succeeds, and then every node and the rank's machine are put back; or there is no ban, and the same ones are put back. All that exists is equal, and the second run must hit.
(2) The nodes in reach have lost the ban, and the others are away; or the store is new, and those others have yet to start. The second must store new blocks and serve them, so in the first a straggler stores and hits *new* blocks of its retired generation until one of them is back.
(3) A node stops, a copy of it or a stand-in confirms a ban on another machine, and the node starts again while all others are away; or it merely restarts then. Its machine is equal, and the second run must hit.
(4) A ban succeeds, and a snapshot that keeps inodes and their times puts back all the node's files, with no reboot, while all others are away; or there is no ban, and the node merely restarts. Its files are equal, and the second run must hit.

These are not argued, and no fix has been built:

- Valkey's servers have no such state, so there a silent server is still passed over.
- Replicas of 0.10 cannot vouch, and are served all. A backup from before `kvpact upgrade` is trusted, or an upgrade would cost hits.

## Copies of withheld blocks

A node that withheld still repaired copies and handed blocks over, and a node that had started empty served those. Pausing that would stall a drain while no replica runs.

**Fix.** The giver first sends a `Doubt`. The taker then counts as being as old as the giver, and withholds what was written before its own start until it is vouched for.

**Test.** `tests/faults/test_restored_machines.py`.

**Cost.** One new message between nodes. The taker also withholds old blocks that others gave it. A taker of 0.10 withholds nothing.

## Missing in the cases that are left

In all four the default still hits. Two ways to miss were built, and run on real processes against `tests/faults/test_restored_machines.py`. Neither was kept.

| Attempt | How it failed |
|---|---|
| No seal counts, so each start withholds, for (3) and (4) | After a plain restart beside one dead node, none of the node's blocks hit, in four tests of four. That breaks promise 2 in a far more common run |
| A node that withholds hides its new blocks too, for (2) | While one node was dead, no block that the other had just stored hit, in three tests of three |

## Since 0.13

Case (4) is ended by a seal in the machine's memory, and no date vouches any longer; see [the design](../whole-logs-and-old-writes.md). A backup of any release is withheld. Cases (1) to (3) stay, and no new attempt was made at them, nor at a Valkey server that withholds as nodes do.
