# A drive is a ring of regions

The parts of the disk tier that concern one drive were built first, as this page describes. [disk-tier.md](disk-tier.md) has the rest,
and [some of this changed](#what-changed-once-nodes-used-it) then.

## The problem

A node's memory forgets in about 30 s, and chats return after about two minutes. A drive can hold twenty times as much, but it
wears out, loses unsynced writes in any order, and can fill up, fail or hang. Other stores' disk tiers show what goes wrong:

| Seen elsewhere | Here |
|---|---|
| A full disk, since nothing evicts or the count restarts at zero (Mooncake 2475, LMCache 4564) | One file, whose space is all taken at the start. A ring has nothing to count |
| Orphan files after a crash (Mooncake 1139) | The same one file |
| An index that is written before its data is synced (Mooncake 3089) | Blocks and summary, sync, header, sync |
| One bad file ends the scan (Mooncake 2982) | Each header and each summary is read and checked alone |
| Live offsets are handed out again (Mooncake 3826) | Headers are made void, and synced, before their cells are reused. A read checks the bytes against its entry |

## The format

`layout.py` has the bytes, and `drive.py` the order of writes. The options below were weighed by arithmetic, and only the chosen
ones were built.

| Question | Chosen | Others, and why not |
|---|---|---|
| What holds the blocks | A ring of regions, of which the oldest is reused whole | A file for each block: 94,000 files to open for 1.5 TB, and orphans. Free lists: they must be saved, and they scatter writes |
| When a block counts | At a `commit`, which extends the open region's summary. A restart goes on in that region | Only once its region is full: at 50 MB/s, 1 GiB takes 21 s, and a block should be safe within 5. Closing a region early: a quiet node would evict 1 GiB for each few blocks |
| Where headers lie | In a table of their own | In the regions: a block that is larger than a cell would lie over the next header, so a client's bytes could be parsed as one |
| A region's size | A 64th of the drive, from 64 KiB to 1 GiB. For large blocks, several such cells | A fixed 1 GiB fits neither a drive of 1000 MiB nor a block of 4 GiB. Blocks that span regions would make one region's damage cost another's block |
| Where the ranks' checksums and slice sizes lie | In a trailer, which comes in the same read as the slices | In the summary, and so in memory: 96 bytes more a block with 8 ranks, and 768 with 64, where 160 are allowed in all. Read from the summary when needed: a second read |
| The index | The summaries' own 105 bytes a block, in groups of 128, and an `IdTable` from id to group | An object for each block takes several times that. One group for each region would make a search go through 3 MB with 32 KiB blocks |
| Revocations | Each search consults the node's log | Removing them in a pass at the start: that pass could be forgotten or overtaken. Marks on the drive: more writes, and a second copy of the truth |
| The page cache | `O_DIRECT` for each call that the kernel takes, and the cache for the others | Only direct: it needs a bounce buffer for odd sizes. Only cached: a second copy of every byte |

A block starts at a sector, or at a page from 256 KiB on. So a block of 32 KiB loses 1.6% to its trailer, where a page would cost 12.5%.

A commit rewrites the header's one sector, and the summary's last page with its earlier entries unchanged. So it assumes that a power
cut leaves each *sector* old or new. If a drive garbles one, a check fails and that region is a miss.

On Linux a failed `fdatasync` forgets the writes, and the next one succeeds. So a failed commit ends its region. A failed write only
skips that block's space, and a failed start of a region skips its cells, so one bad sector cannot stop a drive for good.

A node refuses to start with a drive of another capacity, since `256MB` for `256MiB` once emptied one. A drive that answers only after the start is emptied in that case. If the new capacity does not fit, nothing is lost.

## The worker

One thread for each drive, so `Drive` needs no lock. Reads go first, and every ninth turn is a write's. Each kind has a queue of 256.
A call that has not begun within 2 s ends with `TimeoutError`, and while one has run for 2 s new ones are refused. After three failures
in a row, that kind of call rests for 10 s. None of these numbers is tuned.

A call that hangs gets no outcome until it returns. An earlier one would free a buffer that the kernel may still write to.

## The budget

A token bucket that starts empty and holds six hours' worth. So it limits the *average* since the start, which is what wears a drive.
The 24 hours after a quiet spell can take 1.25 times the budget. Two stricter rules were weighed:

- A cap on every window of 24 hours. After one burst, a busy drive would stand still for six hours of each following day.
- Earning only 75%, so that savings and earnings add up to a day's. A drive that is always busy would lose a quarter of its writes.

## Measured

On four cores of a busy 32-core VM (load 18-32), on ext4, three runs each. The host may cache this disk, so the speeds say little
about NVMe.

A sparse file of 1.5 TB, with real headers and summaries for 93,532 blocks of 16 MB, and none of it in the VM's page cache:

| | |
|---|---|
| Reading and checking 1,396 headers and summaries | 0.57-0.73 s |
| Building the index | 0.09-0.14 s |
| The index's memory | 145 bytes a block, or 9.0 MB for each TB |
| A search that hits | 5 microseconds |

A drive of 2 GiB, with one thread. Speeds are in GB/s. *Bare* is `preadv` with `O_DIRECT` of the same slices, without the check.

| Block | Append, with commits | Read | Bare read | Bytes written for each one stored |
|---|---|---|---|---|
| 16 MiB | 1.10-1.34 | 1.19-1.24 | 1.31-1.53 | 1.0004 |
| 2 MiB | 1.37-1.62 | 0.94-1.68 | 1.67-1.84 | 1.002 |
| 32 KiB | 0.15-0.19 | 0.19-0.22 | 0.29-0.36 | 1.019 |

Small blocks pay for a call each, and would gain from reading and writing neighbours together. The check does not hold the GIL: beside
a thread that hashed 3 GiB, another was never more than 2 ms between its turns.

The tests cut the power of a fake device, which leaves each unsynced sector with any of its contents. Of 13 faults that were planted
in the source, they first missed two: no sync at a start, and a scan in the order of cells and not of age. Each has a test now.
Not tried: a real power cut, a real device that fails or hangs, and several drives at once.

## What changed once nodes used it

| Was | Is | Why |
|---|---|---|
| A block is listed at its commit | It is listed when it is written | Memory may drop it within that second |
| One thread a drive, which kept the queues and judged its health | Ten threads that only make calls. The loop keeps the queues | One read in flight is too few, a hung write stopped reads, and the simulation could not run that logic |
| A call for each block | One for blocks that lie in a row | Reloads of 32 KiB went from 0.2 GB/s at the drive to 0.96 at the rank |
| The budget starts empty | A new drive's is full, and each header saves it | A small drive wrote nothing for hours, so the tier seemed broken |
| Entries of 105 bytes | 98, with a flag for fork points, and times in whole seconds | A real node's index took 10.4 MB for each TB. Now it takes 9.8 |
| No bound on entries | One for each 32 KiB of the drive, or 524,288 | Tiny blocks would have taken 14% of a drive's size in memory |

An entry's tenant, epoch and two times are stored and given back, and nothing acts on them yet.
