# Retention and expiry

## The problem

Paid prompt caches promise 5 minutes or an hour. In a trial of release 0.9, 7 of 53 such prompts were left after 0.6 of a turnover.
Nothing could keep a block, and nothing could end one. Other stores show what goes wrong with pins: a lookup that pins for ever, a read that
revives a pin, and pins that vanish at a restart or a failover. `tests/retention` has a test against each.

Now 53 of 53 are left after four turnovers (`test_53_retained_prompts_outlast_four_turnovers`).

## How the terms reach a block

| Option | For | Against |
|---|---|---|
| Flags in the answers to claims, puts and walks | No further round trip | Three paths on the node and in the executor. A walk would renew blocks beyond the prefix, and at both homes, since no node knows where the hits end |
| **A lookup of exact keys before the vote** | One path. Routes, handovers and deadlines work as for any read. A 0.9 node ignores the new field, and so truthfully answers "not retained" | One more round trip, for calls with terms only |

A new write is admitted when it becomes complete, so its one ledger record has the time already.

## An earlier time for a stored block

It must reach hot copies, whose places nobody notes, second copies, drives, nodes that are away, and backups.

| Option | Verdict |
|---|---|
| Rewrite it where it is found, and tell all nodes | Misses those that are away, and a copy that is on its way |
| Withdraw it at once and store it anew | The call ends as `stored`, and earlier exact keys miss too soon |
| The log only for blocks that may have copies | Needs a lasting mark on every copied block, which 0.9 cannot read. A backup still brings the block back |
| **Always an entry in the log** | Right by construction. But the log only grows, so there is a limit of 262,144 entries, and then such offloads fail |

Only the last was built. One entry has a bit for each of 64 stamps, since a node holds scattered stamps of an offload of plain keys.
The limit was the weak point, since ordinary traffic used it up for good. [Entries now leave the log](horizons.md).

At first an entry whose time had come became one withdrawal for each row of its stamps, and every entry began a sweep of all blocks anew.
With 50,000 segments a sweep takes 0.11 s, so ten entries a second kept any from ending, and with it an erasure (K511).
Now the entry's bits are kept as they are, and its blocks wait for the next sweep for expired ones. A node's index, with a full log of entries for 16 scattered stamps each (K510):

| | As withdrawals | As bits |
|---|---|---|
| Memory of the process | 1,191 MiB | 204 MiB |
| Applying them at a start | 20.4 s, once it was serving | 2.0 s, before it serves |
| One more entry | 203 ms | 0.2 ms |

## On a drive

The entry of format 1 had fields for both times, which 0.9 ignores. So a drive's label turns to version 2 just before its first entry with terms.
A renewal is a *note*, an entry without a block. It is newer than its block, so the ring drops it later, and nothing needs pruning.

Passing over regions with retained blocks is safe, but one block then holds a whole region. Copying them forward frees the region, but races with the drive's
thread. So the ring does the first and the loop the second. `models/retention.pml` checks the race.

Bytes written over bytes stored, on a drive of 16 MiB in the tests' rig, with blocks of 4,000 and 100,000 bytes. 18% of the drive was retained at the end of the last three:

| Blocks that ask for retention | |
|---|---|
| None | 1.04 |
| 5% | 1.31 |
| 50% | 1.43 |
| 50%, in the first version | 1.78 |

The first version wrote pinned blocks again at every round, even when the drive had no room to retain them.
In 122 random runs on drives of only 29 cells, one drive had retained blocks in all its regions for a while, and took no writes. No promise broke. With 64 cells that was not seen.

## What I got wrong

- A match retained the copy that it read. For a viral prefix that is a spare, which no walk asks once the prefix has cooled. It now renews a home too. So
  such matches do ask the homes of a viral prefix, though they still read from spares.
- A new write's time was compared with the later time of the lookup. So it was now and then reported as not retained, more often on a busy machine.
  The simulation checked only that no promise was false. It now also checks that an empty store makes one.
- A write whose verdict could not reach its node was evicted like any other in doubt, though it had been reported as retained (K512).
- A renewal of a block that was only on disk was reported a second before the drive had it (K540). The answer now waits for a commit, which it hurries.
- An executor's copy of a hot block has no expiry. Nodes now make the copies, and give no expiring block to a 0.9 executor that may be copying.

## Cost while unused

0.7% of the samples of nodes, executors and calls were in the new functions, over half of that in setting the clock. That leaves out a few comparisons in old ones.
It is from `py-spy record --subprocesses --gil` on `kvpact bench --replicas 2 --ranks 2 --store-nodes 4 --slice-bytes 16384 --capacity 64MiB --rate 3000`, with 11,689 samples.
