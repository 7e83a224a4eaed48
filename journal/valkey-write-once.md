# Valkey holds write-once blocks

This replaces most of [valkey.md](valkey.md): its eras, labels, handovers and swaps are gone.

## The problem

A plain key could be replaced, so a server had to prove that it had missed no write. It could not after a restart, a
failover, a `RESTORE` or a move of its address. So it dropped everything at each of those, and refused replicas. It
still served a replaced write in four ways (K3, K334), and lost blocks in eight (K15, K84, K341, K356, K358, K359, K365, K392).

Once a key names its content and an exact key names its write, there is nothing to prove. What is left to decide is where a
write lies, where the log lies, and how to read what is already stored.

## Where a write lies

| Option | Outcome |
|---|---|
| Each write under its own key for good, and the block's key points to one | No rename. But a reload by a plain key takes two round trips, and the LRU can part a pointer from its write. Not built |
| As before: a list of the writes in doubt in the block's key | It existed to hide the earlier write, and none is hidden now. It would also leave a key with no write in it. Not built |
| **The first stored write is renamed to the block's key. Any other stays under its stamp** | One round trip as a rule, and two for a write in doubt, a second write or an old block |

A plain key thus gives the first write whose verdict arrived, where a node gives the latest. Moving the first aside
would have made its exact keys, which are the ones in use, the slow ones.

Claims and doubts are now Lua variables and not keys. To forget them costs a second write at worst, and both are kept. That removed two
short-lived keys for each block, and the `INFO` and `CLUSTER INFO` that most calls made.

A copy has its original's stamp, so two replicas that copy at once would stage into one key, and one's abort would delete the other's
slices. So a write is staged under its offload's own number, its *ticket*, and the stamp is a field.

A verdict that meets a moving hash slot used to count as told after 0.5 s, since the library kept it for the slot's next holder. Now it
counts only when it has arrived, so a successor or a courier takes it over. `stored` can then take up to 4 s in a slot whose move is stuck.

A wrong guess: that an abort could note its write as settled before it knew whether the slot was still there. A repeat
at the old server then passed for a delivery, and left the write behind on the new one. A converted test showed it.

## Where the log lies

| Option | Outcome |
|---|---|
| A key | It can be evicted, and in a cluster it leaves with its slot. Not built |
| Lua variables alone | Lost at the restart that brings the blocks back. Not built |
| A library for each entry, as retirements had | A withdrawal of 256 offloads would load 256. Not built |
| **Variables, saved in batches as the text of libraries** | In every file that has the blocks, and on every replica |

The library can be loaded anew under an open link, and then has an empty log. Every read and claim now names its link, as only writes did, and a
new library knows none. So the rank reconnects, and brings its copy first. No check of the log is needed on the data path.

A withdrawal names stamps and no keys, so its blocks are deleted only when they are met, or evicted.

## What earlier releases stored

They hid a block by ending its label, and which labels have ended is only in their library's variables. A function cannot call another library.

| Option | Outcome |
|---|---|
| Ask the old library at each miss | Its answers end at the first restart or reshard. Not built |
| Learn the live labels once, as the swap did | An old replica relabels a slot after any snapshot, and the labels would have to follow their slots again. Not built |
| Ask about one block for each label | If that block is evicted just then, a live label passes for ended, and all its blocks go. Not built |
| Rename every old block at once | Old replicas would lose them in the middle of a rolling upgrade. Not built |
| **Ask about every block once, delete the hidden ones, and read the rest in place** | They need no label from then on. 19 s for a million blocks (*once*), in which the server is not used |

The first form always scanned twice. It took 73 s, but on a machine that was fully loaded.

The old library may not know: the server has restarted from a file, or a hash slot has come and no old replica has handed it over.

| Option | Outcome |
|---|---|
| Open all such blocks but those whose label a later write beside them shows to have ended | Built first. A file that was saved before a plain key was replaced then gave the replaced write, which 0.7 would have hidden |
| Open none | Chains are what engines store, and a reshard near the upgrade would lose them. Not built |
| **Delete such plain keys, and judge placed ones by the later writes** | A placed key was written only once. The times of expiry tell which write is the latest |

So the plain keys of a slot that has moved unseen are lost (what is left of K358). To keep them would take the old handover. The first form also kept a lapsed term of 0.6 or
0.7 from ending. That went for the same reason. Two things cannot be seen: a withdrawal that came after the file was saved, and keys that an abandoned migration had left on a server
which does not own their slot, since no script may read those.

Old copies of shared prompts are not read. They have stamps of their own, so no withdrawal of their original could name them.

`tests/valkey/released.py` makes the snapshots with the real releases. A snapshot lacks the library's variables, so the tests run the old library and give the blocks the labels that it
draws. The same scenes were also opened with no restart in between, on one server and on three: all five releases' blocks were read (*once*).

## A migration that is cancelled too late

Its source acknowledges writes until gossip tells it of the new owner, and Valkey then drops them (K365). A wrong turn: that was first left as a limit, like the writes that a failover
loses. But 0.7 kept those writes as a rule. Now a source completes and publishes nothing in an export's slots for 2 to 3 s after that has ended without success. 0.7 asked the target in order to go on sooner, and
lost the writes if that was silent. To wait is simpler and covers that case too. It costs one `INFO commandstats` in each call that completes or publishes in a cluster.

## Chains after a reshard

A run's second home was its first candidate on another server than its first home. A reshard changed that, so a fault run found 28 matches that missed stored chains whose exact keys still hit.
Valkey keeps no history of its slots, so the rule for nodes (K118) cannot narrow down where a run may be. To ask all candidates would cost every miss a second round trip. So in a cluster a run now
lies only at its first two candidates, and a walk always asks both. With N servers, one run in N then has no second home, and walks ask one more place for those, where earlier releases would have put them.

## Speed

`python -m benchmarks.compare run kvpact-valkey --ranks 2 --replicas 1 --stores 1 --seconds 4`, with two cores for the ranks and one for Valkey 9.1.0, on a
32-core VM that other work shared. Blocks a second, in three alternating runs each. Runs marked * lost over 0.25 of a core to other processes.

| Slices | Keys | a72ce54 | Now |
|---|---|---|---|
| 4 KiB | Placed | 4,552, 4,963, 4,815 | 4,631, 5,334, 5,172 |
| 64 KiB | Placed | 3,719, 3,575, 3,383 | 3,925, 3,840, 2,723* |
| 2 MiB | Placed | 486*, 524, 621 | 478*, 594, 645 |
| 4 KiB | Plain, `if_absent` | 7,791, 7,084, 4,142* | 7,447, 3,666*, 7,225 |
| 64 KiB | Plain, `if_absent` | 4,777, 4,506, 4,732 | 4,668, 5,059, 5,331 |
| 4 KiB | Plain, against replacing offloads | 8,310, 8,537, 7,025 | 7,313, 6,795, 6,754 |
| 64 KiB | Plain, against replacing offloads | 4,595*, 5,313, 5,075 | 4,611, 4,094*, 4,928 |
| 2 MiB | Plain, against replacing offloads | 630, 567, 585 | 608, 635, 583 |
| 4 KiB | Placed, with `--stores 3` | 4,507, 5,700, 6,035 | 6,556, 6,815, 7,300 |
| 64 KiB | Placed, with `--stores 3` | 4,868, 3,652, 3,532 | 5,165, 3,501, 4,098 |

An earlier set of the last two rows is left out: other processes took 1.2 of the three cores in 11 of its 12 runs.

At 4 KiB the server takes about a quarter less CPU for a placed block. A replacing offload made no claim, so it saved a round trip that every offload now
makes. Sending small slices with the claim, as ranks do to nodes, could win that back. It was not built.
