# What one request costs the executors

**The problem.** A request of 16 small blocks on 8 ranks, with its match, took about 11 ms of the executors' CPU at
d101ca9, and 3.5 ms with deep queues. That is most of the gap to bare sockets. The aim was half.
**It is missed.** [docs/performance.md](../docs/performance.md) has the final figures, and
[data-path.md](data-path.md) the node's side and the framing.

## Where it goes

Three quarters is the interpreter, and a quarter the kernel (`perf`). No function has over 5%. We counted bytecodes
with a tracer, at 16 requests a second so that nothing is batched. One request took 148,000 on the eight executors,
of which about a tenth are timers:

| Part | Bytecodes | Runs |
|---|---|---|
| Framing and the loop | 27,000 | For each of 65 wake-ups |
| The service's turn, peers and the scheduler's rings | 32,000 | Likewise |
| Agreement | 42,000 | For each of 58 messages |
| Operations, transfers and the node's client | 35,000 | For each rank |
| The walk | 5,000 | Once |

A bytecode costs 50 to 90 ns here, against a few in a hot loop, because each wake-up finds cold caches.

## The floor

A follower wakes for the submit, for the entry and for the commit, and in a transfer also for the node's answer.
That is 7 times a request. None of the three can go:

- A refusal is a report, so every rank must vote, even on a match.
- A rank may report and die. So a majority must know that all voted yes before anybody reports.
- Each rank must hear that it does.

So half the CPU means half the Python in every one of those steps. We got a third of it out.

## Options

On an idle machine, `python -m benchmarks.compare run kvpact --slice-bytes 4KiB`: one replica at `--rate 2000`, and two
at `--depth 24`. Such a machine drifts by a quarter from minute to minute, so the table gives the executors' CPU over
the schedulers', whose code is the same in the last three rows. The first is from another machine. Ranges cover three or four runs, made in turn.

| | Bytecodes | 125 requests a second | Deep queues |
|---|---|---|---|
| d101ca9 | | 2.55-2.75 | 2.40-2.45 |
| Framing and the loop in C (fa01777) | | 2.33-2.48 | 2.39-2.51 |
| **Also less work in each turn** | | 2.06-2.14 | 2.23-2.33 |
| Also only a bare majority is asked to hold an entry (e5d713f) | 101,000 | 2.02-2.06 | 2.24-2.45 |

*Less work in each turn* is these, measured only together. An acknowledgement is a message of three numbers, not a whole
report. Each message is dispatched once, not first checked and then received. The decoder checks ranges. The commit
index is computed when it can change. The doorbell is never read.

*A bare majority* (`experiments/agreement/thrifty-quorum.patch`) saves six of the 21 messages that follow the votes,
and three wake-ups. **It lost, for the second time** ([agreement.md](agreement.md)). It gained 4% of the executors'
CPU when nothing was batched, and nothing otherwise. With deep queues it carried 1,830-2,210 requests a second against
2,070-2,630, and 820 in a run whose machine stalled. A verdict then waits for four given ranks, and not for the quickest four
of seven.

| Not built | Why |
|---|---|
| The node gathers an offload's votes | By the counts above it saves 16% of a small offload that needs no turn, and nothing of any other. A rank would have voted yes by sending, so it could no longer claim again behind a rival, or fail alone when its link breaks |
| A match and its reload under one verdict | It saves about 30% of such a pair. But a scheduler would have to lend slots for a whole chain before it knows the hits, and both engines need that count first. Only the benchmark would call it |
| Verdicts that ride with the next request | Under load they do already: one turn's messages share a packet. At low load there is no next request to wait for |
| Followers acknowledge and commit in C | A second copy of the protocol, which the simulation would not run |
| One executor for all of a machine's ranks | The only design that we know to be several times cheaper. It changes what can fail alone, and so every model |

## Where it ended

These gains did not survive the rest of the release. On the final code a request with deep queues took 1.15 times
d101ca9's CPU on executors and nodes together ([figures-0.3.md](figures-0.3.md)), although it still runs only 100,000
bytecodes when nothing is batched. The schedulers' CPU rose by a tenth as well, which flatters the ratios above. We suspect smaller
batches, and so more wake-ups, but have not shown it.

## Wrong guesses

- That bytecodes are a fair stand-in for time. A third fewer gave a fifth less CPU, and with deep queues a twentieth.
- That fewer wake-ups always win.
