# A load generator with no coordinator

## The problem

The ranks of a replica must submit the same operations, with ids that rise. A fleet run has
1,920 ranks on up to 1,000 one-core machines, ranks are killed and restarted, and one rank may be
refused where its peers are not. Any channel that tells ranks what to do would share the faults
under test, and the cores.

## The workload is a function of the seed and the clock

Each chat turn is drawn from a hash of its number. The hash says whether the turn continues an
earlier one, and which; following those links back gives its prefix. A rank so computes only its
own replica's turns, although conversations move between replicas. The id is the turn's number,
and a restarted rank begins with the first turn due after its start, so it cannot reuse one.

Simulating the fleet's conversations in every rank would cost each rank 240 times its own work.

At first a missed block was not written again, so that two systems would meet the same load. But a
conversation then kept its hole after a fault, which no engine does. Now a request is a chain: it is
matched, and every block of it is either reloaded or offloaded. The blocks on offer are still the
same whatever the store does, and only their direction changes. The flapping drill keeps the fixed
load, because it compares one node's intake with its own past.

## From a match to its reload

Verdicts are agreed, but reach the ranks in different orders. Three ways to cope are kept, as `--ids`:

| Ids on | Order | Price |
|---|---|---|
| `all` | Each kind is a queue in request order, whose head waits for its verdict | One match that waits for a paused node holds up every later reload |
| `matches`, the default | Reloads and offloads go when their match ends, labelled with the request | None found |
| `none` | The same, and matches are labelled too | None found. While calls without a label were paired by order, a rank could never skip one silently |

A chain longer than an operation or the pool goes in parts, each matched `after=` the one before.

## Traces

| Source | What a plain Mooncake reader would get wrong |
|---|---|
| Mooncake's conversation, tool-agent and synthetic traces | Nothing: they share one format |
| Qwen-Bailian | Times are in seconds, so it would replay 1,000 times too fast. Ids are hashes of a block's own 16 tokens, so equal ids after different prefixes would count as hits |
| WEKA's kv-cache-tester, and AgentX | A session is one object with nested subagents. Ids are local to it. A subagent's times count from its own start in some files, and from the session's in others |

Blocks are therefore numbered by their whole prefix, in every format. Only the conversation trace was
replayed whole; the others' formats were taken from their documentation and from tools that read them.
Ranks hold a trace as stretches of block numbers and expand each request when it is due: split in ten
and overlaid twelve times, it would otherwise be 35 million integers in every rank.

## Shedding in frames

When the pool runs out the driver must skip work, and one rank's skip fails the operation for all.
With a deadline for each operation, overloaded ranks would all sit at that deadline and each skip
different ones. So deadlines fall on half-second frames. At 4,000 blocks/s of 2 MiB slices, eight
times what the busy machine carried, the driver skipped 14,099 blocks and only 112 more failed
because ranks differed.

## Unique bytes at little cost

CPU time to make one slice unique and verify all of it (`experiments/slice_contents.py`, on the
32-core machine while it was busy):

| Way | 4 KiB | 2 MiB |
|---|---|---|
| Generate every byte from the write's number | 26 µs | 1,749 µs |
| XOR a fixed tape with the write's number | 3.1 µs | 471 µs |
| **A stamp in each 4 KiB of a fixed tape, and one `memcmp`** | **1.6 µs** | **158 µs** |

The system itself spends about 750 µs on a 2 MiB slice, so the first two would have taken a large
share of the cores being measured. Between its stamps a slice is one of 61 windows on its rank's
tape. A stale piece that covers no stamp therefore goes unseen one time in 61, and any that covers
one always shows.

## Overload drills

With the chat, prefix hits under overload depend on which offloads were shed earlier, so a good
policy and a bad one both look poor. The drills instead store a few chains first and want only
those, so every miss is a loss. A link's capacity is its rate. That of starved cores is the best
goodput on a ladder of rates, in a run of its own.

## Wrong guesses

- The pause drill first compared the other nodes' load with their earlier load, and read 80.5%.
  The reloads on offer in those 1.5 s happened to be half the mean. It was changed to divide by the blocks
  on offer, which is laxer whenever fewer are offered. The fault was in the workload: it now offers an
  even load, and must pass both measures.
- The flapping drill first measured load only between a node's samples. A paused node gives none,
  so the backlog that it read on waking was averaged over the pause, and 1.35 times its usual load
  read as 1.05. The drill now also measures the first second awake.
- The naive run first read 7 times the usual load through a link capped at 1.5. The cap is lifted
  when the load ends, and the last samples had caught the flood. Cutting them off also
  hid the end of the real drill, so now only the naive run cuts them.

## What the drills found

That first second awake showed a fault in the executor. It counted bytes that a paused node's
kernel had taken as progress, so with small slices the first timeout came after up to 1.9 s, a 2 s
pause never marked the node sick, and there was no ramp. With that fixed the figure fell from 1.35
to 0.57. A trial fix once read 1.21 for the highest second, 12 s after the healing, at a load
average of 200: the node had stalled and was catching up.
