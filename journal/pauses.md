# A node that never stops to tidy up

**Chosen:** every long job is cut into pieces of about 2 ms, and readers do the piece that they need
first. Free space is a bitmap, and the id table grows by shards.

## The problem

One thread decides everything on a node, and several of its jobs grew with the number of blocks. With
5 million blocks, a retirement stopped all hits for 7 s, a restart took 11 s, and the id table stopped
the node for 0.3 s as it grew. A large offload among small blocks stopped it for up to 0.5 s. And 2 MiB
slices stayed 1.8 times slower long after a tenant of small blocks had gone.

The figures below are from `python -m benchmarks.pauses`, on three cores of a virtual machine whose
load average was 25 to 45 on 32 cores. So the turns are given in the thread's own CPU time. On the clock
the longest was 23 ms.

| | Target | Measured | Runs |
|---|---|---|---|
| Longest turn, growing to 5 million blocks | 10 ms | 3.8-4.9 ms | 5 |
| Retiring them | 10 ms | 5.4, 7.1 ms; no match missed | 2 |
| From the start of the process to the first hit | 1 s | 0.56-1.34 s; the median is 0.78 s, and **three were over 1 s** | 12 |
| Longest turn in the 9 s after that | 10 ms | 2.2-8.1 ms | 12 |
| An offload of 96 blocks of 16 MiB among blocks of 4 KiB | 10 ms | 6.4, 7.4 ms | 2 |
| Time for 2 MiB slices, from the second turnover after small blocks | 1.1 times | 0.84-1.08 times | 2, of 19 turnovers |
| The node's CPU time for them | | 0.95-1.24 times | the same |

## Retiring

A retired generation is a name in a set. Every reader goes through one function, which removes a stale
segment where it meets one, and a sweep removes the others, 16 segments a turn. Eviction takes from the
sweep first.

Blocks that another server may have replaced go the same way, but the ledger knows no cut-off time, so a
kill in mid-sweep would bring them back. A new kind of record would have been a new format. Instead the
witness is spoiled while that sweep lasts, and such a kill empties the node. A node that has just got its
address back has few newer blocks to lose.

## Resuming

| Option | |
|---|---|
| Load in the background, and miss meanwhile | No hits for seconds. A write meanwhile must also hide a block that is not loaded yet, for good. Dropped on paper |
| Keep the id table in the directory | A new format, and checking the ledger digest still reads everything. Dropped on paper |
| Check the ledger and list its ids in C; make segments on demand and in the background | Built first. Mostly under 1 s, but not always |
| **The same, but list only a 6-byte hint for each id, which leads to its record** | Chosen |

With the whole table, the two passes in C took 0.07-0.19 s and 0.18-0.55 s for 5.2 million blocks. The rest is Python's own
start. The second pass is bound by page faults and TLB misses. In small pages it took 0.30-0.52 s. In huge
pages it took 0.18-0.23 s, or 0.53-0.55 s in the first two runs, where the extra time was the kernel's. We
later measured up to 0.75 s of kernel time there, all in supplying the table's 210 MB of fresh memory to a virtual machine.
The hints take 30 MB, and the table grows as the records are read. Twelve restarts of each, in turn, on two cores of a busy machine:

| 5 million blocks | Listening | First hit |
|---|---|---|
| The whole table | 0.54-1.44 s, over 1 s in 8 | 0.55-2.90 s |
| Hints | 0.52-0.78 s | 0.53-0.85 s |

Past 0.8 s an executor takes the node for sick, which explains the long tail. The time still grows with the number of
blocks, by about 0.07 s for each million.

## Growing

The id table is 1,024 shards. They fill alike, so each grows by a factor of its own. Python's large
containers stop in the same way when they grow, so runs, ghosts and ledger records are in such tables too,
and eviction's queues are linked lists.

That left the garbage collector, which would visit five objects for each segment. Freezing survivors
was dropped on paper, since it would also freeze, and leak, whatever cycles were alive at that moment.
The index's objects are instead taken off the collector's lists.

The last turns of a large retirement took 30 to 39 ms. The first guess was the id table, whose shards all
empty then; keeping them changed little. The time was the kernel's, and spread over all that a turn freed,
which points to Python's heap: segments go in random order, so its arenas all empty at the very end. The
sweep therefore takes 16 segments a turn, where other jobs take 128.

## A large offload among small blocks

Evicting 1.5 GiB of 4 KiB blocks is half a second of work however it is arranged. So the node does it
ahead, 128 segments a turn, and grants no turn for incoming slices until the rest would be quick. Matches
and reloads go on meanwhile. It works ahead by a sixteenth of the capacity at most, and not at all where
the victims are large.

Slices that come without asking for a turn still make their room in one step. They are limited to one
turn's bytes for each rank.

## Crumbs

A large block that was built from small gaps left the same gaps to the next, for ever.

| Option | |
|---|---|
| Pages for each size, emptied whole | Evicts blocks for where they lie, new ones included. Dropped on paper |
| Move small blocks out of the way | A ledger record to rewrite for each move, and 250,000 moves for one offload. Dropped on paper |
| **Free a little more than is needed, and let short gaps lie until they merge** | Chosen |

Extents of a 2 MiB block in each turnover after the small blocks, on an index of 256 MiB, and how full
it was in the twentieth:

| May lie idle | 1 | 2 | 3 | 4 | 5 | 8 | 20 | Full |
|---|---|---|---|---|---|---|---|---|
| Nothing | 70 | 70 | 70 | 70 | 70 | 70 | 70 | 100% |
| A sixteenth | 69 | 59 | 51 | 41 | 25 | 3.6 | 2.9 | 99% |
| **An eighth** | 69 | 49 | 27 | 6.7 | 4.3 | 3.6 | 3.0 | 99% |
| A quarter | 70 | 34 | 7.6 | 4.1 | 3.9 | 3.5 | 3.2 | 99% |

If 3% of the large blocks never go, the node stays 96% full. Blocks do not become whole again: they
settle at about three extents, which costs the node 9% to 13% more CPU time than one.
