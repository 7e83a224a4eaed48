# K10: A reload right after `stored` misses

**Found by** the project's own notes, and shown on real processes by an independent test of the core.

**How it showed.** With messages from the leader 0.4 s late at one rank, a third of the reloads that followed
`stored` missed as `rival_write`.

**Cause.** One rank, chosen by the log's position, told the nodes. The others reported `stored` without knowing
whether it had even heard the verdict.

**Fix.** Every rank tells the nodes itself, and reports `stored` once they have acknowledged it. The wait never
changes the verdict. It ends early for a node that is away, at a deadline or a cancel, and after 0.1 s if a
fault has already used up most of the promised 2 s. Waiting without a limit is not possible: if the node dies,
the ranks would wait for ever, or report `failed` for a write that it has published.

Merely delaying the result would have broken promise 3, since the log's position moves on, and a successor
would report `failed`. So the verdict first goes into the table of [K56](K56-lone-executor-killed.md).

**Test.** `tests/simulated/test_verdict_delivery.py`: a rank that hears the verdict late, and a replica that
dies as it reports. The planted bug `only_the_leader_publishes`.

**Cost.** An offload takes one more round trip to its nodes, and keeps its slots that long. A node gets one
verdict from each rank, where it got one in all. Ranks that share a shard all open links to the nodes.
