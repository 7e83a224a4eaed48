# Background work on a drive

## The problem

A drive makes one write at a time, and four kinds of work came before the replicas' blocks: the blocks of a move, wipes, the copying of retained blocks, and compaction.
So new blocks were evicted unwritten ([K1190](bugs/K1190-background-work-evicts-new-blocks.md)), a kill lost retained ones of any age ([K1191](bugs/K1191-copying-keeps-blocks-off-the-drive.md)),
and a move that waited in vain went on to evict ([K1188](bugs/K1188-moves-evict-declined-blocks.md)).

## The rule

The replicas' blocks go first. All else gets the time that they leave, and an eighth if they leave none ([precedence.py](../src/kvpact/node/disk/precedence.py)).
The share is of time, since a wipe's cost is in calls and a move's in bytes. A moved block is published like any other, so it was offered up to three times: as handed, as new and as retained. All three offers now go to the background.

On a fake drive with a fake clock, this is the longest that a new block was not safe, with a commit every second:

| Scene | Before | After |
|---|---|---|
| A drain, with offloads at 64% of the drive's rate | 6.0 s, the whole move | Under 2 s |
| A wipe, at 75% | 13.3 s, and rising | Under 4 s |
| A stretch of retained blocks, 18% of the drive, at 15% | 3.2 s | Under 2 s |
| Compaction through half a drive without holes, at 10% | 9.1 s | Under 2 s |

## Copying cannot all wait

A ring has no room for a new block until the blocks in its way have been copied. These options were weighed by arithmetic, and only the last was built:

| Option | Outcome |
|---|---|
| Copy only in the background | With a retained block in every region, a busy ring passes over them all and jams |
| Copy at most three batches for each new one | In a stretch, new blocks still get only a seventh of the drive |
| Pass over a stretch, and copy it later | The copy evicts ahead of the ring, while the room that it frees lies unused for a round |
| **Copy only where that gains room, and pass over the rest for good** | Chosen |

A region is passed over if more than half of it is retained, or in a compaction if it has under half its share of the holes. Retention has at most 40% of a drive, so a fifth of the regions always remain.
The others are copied in the background while the ring is some way off, and ahead of new blocks only once the next write could reach them.

Passing over had a trap. A renewal is a note, which lies after its block, so the ring used to overwrite the block first. Now the note could go while the block stays, and a reboot would undo the renewal.
So such notes are written again before the ring comes to them.

**What remains.** Holes that are spread evenly cost their copying whoever writes next: four bytes for each new one at 80% full. A drive that replicas keep busier than that falls behind during a move.
The only other choice is to evict.

## A move's room in memory

A move offers the next victims to the drive, and takes their room once they are written. Offloads used to evict those first, so the move gave up waiting. Now it [holds](../src/kvpact/node/index/holds.py) them.

## The first region

A ring that has been overwriting has no free region, so copying the next one overwrote all of it beyond the first batch.

| Option | Outcome |
|---|---|
| Always keep one region empty | Not built. It loses the same blocks, only sooner |
| Load the whole region first | Not built. That is up to 1 GiB beyond the node's capacity |
| **Rewrite it in place, in one call, with the reads a lot ahead of the writes** | Chosen. Blocks only move towards the region's start, and each read is checked |

## Wrong guesses

A commit with nothing to commit counted as a write that had succeeded. Once commits no longer rode on the move's writes, a drive that failed every write seemed well again every few seconds. Such a commit now makes no call.

[Random orders on small, crowded drives](../tests/disk/test_crowded_rings.py) then failed 18 of 160 seeds. The code before these changes failed 79.

| Cause | Fix |
|---|---|
| Notes took room that the gap did not allow for | They count, and none goes with a rewrite in place |
| A large block began a region wider than the gap | Regions that are yet to be carried fence it in |
| Those, and the regions that it passes over, were all that the ring had | They give way before a write fails |
| With all others spared, one call came round to the retained blocks that it had just written | A drive spares those until the loop has heard of them |
| After a restart two drives had one write, and the first lacked its retention | A search gives the copy that is retained longest |

Five of 1,200 seeds still lose a few blocks in a move: [K1320](bugs/K1320-move-evicts-from-crowded-drives.md).
