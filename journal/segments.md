# The node decides for a batch at a time

## The problem

A node's one deciding thread made an object for each block and visited it for each slice. The fleet
broke there at 6 times its peak. The same objects, dicts and ghosts made a 512 MiB node of 1 KiB
blocks take 1.3 GiB. Once a chain stays on one node, a request brings tens of blocks in one frame.

## Options

| Option | Outcome |
|---|---|
| Several deciding threads or processes | Not built. The GIL rules out threads, and processes need the arena and the eviction order shared, or a run tied to a port |
| The index in C | Not built. It is where the promises are kept, and the simulation should run it |
| **Segments: the old logic, on blocks that are all in one state** | Chosen. A segment splits where a rank's batch, a verdict, a reload or a fork sets blocks apart |
| Each rank's slices side by side, so that a frame is one extent | Sending 16 slices of 64 KiB took 0.30 CPU-s/GB (0.20-0.35) as one extent and 0.33 (0.24-0.34) as 16 corked ones. Not worth freeing a block in 8 pieces. The pump takes the list of starts as it is |
| Ids packed on the wire | Not built. Decoding every message of a request is under 3% of its profile |

CPU time of a request (a question, an offload and its verdict, and a reload, by 8 ranks: 18 frames),
with no sockets, on a busy 32-core AMD EPYC VM. `python benchmarks/data_dir.py` gives the last two
columns; the first is the same frames given to aed237f, less the claims.

| Blocks a request | A block at a time | Segments | With `--data-dir` |
|---|---|---|---|
| 1 | 129 µs | 161, 198 | 192, 272 |
| 16 | 361 | 213, 248 | 270, 284 |
| 128 | 2,335 | 482, 576 | 665, 692 |

So a single block became dearer. A later shortcut for the second to eighth rank, which send the batch
that the first did, left their frames at 5-7 µs each. With sockets a frame costs about 43 µs, of
which the largest part is the `send` of its answer. What remains to gain is in fewer frames.

## Memory

The node counts what its lists take, and evicts when they pass their share, so the overhead is a
bound and not a hope. The price is capacity that very small blocks cannot use. A 512 MiB node of
1 KiB blocks, in offloads of 128:

| Ids kept in | Share | Resident | Arena in use |
|---|---|---|---|
| Objects for each block (aed237f) | none | 1.3 GiB | all |
| A dict, 240 bytes a block (76226aa) | 5% | 589 MiB | about 28%, by its own count |
| A table in C, 88 bytes a block | 5% | 576 MiB | 60% |
| **The same** | 8% | 595 MiB, level from the seventh turnover | 84% |

A segment costs about 1,600 bytes however short, so 2 KiB blocks offloaded singly use 24% of a
128 MiB node. Real blocks are hundreds of KiB. Giving unused pages of the arena back, to pay for the
lists, would need no C; it was rejected because memory that is given back may not be there again.

At the descriptor limit each newcomer used to end the idlest link. With more executors than
descriptors every link is in use, so each redial broke another executor. A newcomer is now refused
unless some link has never asked for anything, or has been idle for longer than an executor keeps one.
