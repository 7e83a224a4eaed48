# Checking ten million blocks

## The problem

Two minutes of the fleet are 10 million blocks, each reported by 8 ranks, on machines whose clocks
differ. The reports of a killed rank must count, and the files must be small enough to collect.

## No search for an order

A general linearizability checker searches for an order of the operations. Here none is needed:
every write's bytes name it, so each hit says which write it read. What remains is whether the
history proves a later one had been reported first. That is a sort and a running maximum for each
key, in numpy. An order counts as proved only if the events lie further apart than the clock skew,
so skew can hide a violation inside that margin, but cannot invent one.

A made-up history of the full size (960 files, 10.2 million blocks, 8 ranks each) took 5 s to load,
25 s to check and 15 s to summarize, in one process with 2.9 GB. Several processes were not needed.

## The format

A rank appends fixed rows to a file that its parent holds, with runs of blocks in one row. They are
packed when the run ends. Bytes for each operation on each rank, for an 84-second run with faults
(`experiments/history_formats.py`):

| Format | Bytes |
|---|---|
| JSON lines, gzip | 30.9 |
| Binary rows, LZMA | 10.1 |
| **Byte planes of columns across ranks, LZMA** | **6.3** |

The made-up fleet history came to 31 MB.

Format 2 added columns and one table. They only ever go at the end, and a missing one reads as zeros,
so the files of 0.1.0 need no reader of their own. Format 3 did the same. Two files of each earlier
format are kept as fixtures.

## Placed keys

A block is known by its hash, since that is what a request wants. One hash may have several writes
under different keys, so "a later write replaced it" does not apply. Three rules take its place: a
match finds every block whose writer left the whole prefix stored; no placed key is `stored` twice;
and all ranks get the same keys. To tell keys apart without reading the library's format, a rank
records a digest of each key less its hash, which is the same along a run and so costs one row.

## Promise 2 on a full store

At first any fault anywhere, and any eviction, excused every miss. That left the promise unjudged in
the store's normal state, and hid verdicts lost on a broken link. Now only a lost node, a change of
the map, a break of 10 s or the death of half a replica excuses one, and an eviction does so only once
some node has taken in a tenth of its capacity. That comes from the nodes' counters, bracketed by the
samples on either side, so coarse samples can hide a violation and cannot invent one.

At first the checker did not work out each block's node, lest it share the library's mistakes about
placement. So one lost node released every block. It now reads the node off the placed key, as
[work-succeeds.md](work-succeeds.md) tells.

A wrong guess: that the chat trace would test the floor. People return after minutes, and a tenth of
a 31 s store is 3 s, so a 12 s replay on a full node judged 103 blocks. `--echo 0.1` repeats a tenth
of the requests after 0.15 s. With 8 overlaid copies, which smooth the trace's bursts, 40 s judge 24,000.

## Can it fail?

Each rule has a test with a history that breaks it. `experiments/planted_in_processes.py` also
plants bugs in a copy of the package and runs real processes. One run each:

| Planted | Found |
|---|---|
| Nothing: chat, plain keys, a full node | Nothing |
| A hit ignores write ids | 64 mixed hits |
| One block in 256 is lost | 27 matches that ended early |
| A full node evicts its newest blocks | 1,109 unreadable, 346 matches, 2,395 keys written again |
| Block ids leave the generation out | 9,105 hits with old bytes |
| A full node has no floor | **Nothing.** The echoes probably teach the policy to keep young blocks anyway |
| A walk passes fork points by | **Nothing.** It needs a race that the trace did not give |

On 0.1.0 it also caught a write served before its verdict, and a replacement that kept the old write.

The stricter rules found four real faults within an hour of being written:

| Run | Fault |
|---|---|
| Trace, random faults, no ids | After a rank's restart, bursts of identical reloads were paired one call apart for 20 s |
| Racing writers on one core | A claim overtook a complete write whose verdict was late, so a placed key was written twice |
| Trace, a rank cut off for 5 s | With both homes still ramping, a run was stored at a third place, where no walk asks |
| `drill node-pause` | A paused node was given up only after 2 s, and a match completed late |

## What a history cannot prove

Promise 4 is for a core of the scheduler's own. On shared cores every slow call is still counted
and given its cause, from the thread's CPU time and context switches, but only 100 ms of sleeping
or computing is a violation. `--own-cores` applies the full 1 ms.

A recovering node's load is held to 1.1 times its share plus four standard deviations. Runs arrive
in lumps, so under placed keys that margin is wide unless the rate is high. The flapping drill holds
the bare 1.1, with plain keys.

## Partitions through relays

A private network namespace with packet filters would be more faithful, but it needs privileges
that CI and most users lack, so it was not built. Relays need none, and cannot touch any other
process's traffic. To cut the links that a rank opened, the relay asks the kernel which ports the
rank's executor holds, and so needs no knowledge of the protocol.
