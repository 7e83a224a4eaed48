# How shortened expiries leave the log

## The problem

Each earlier expiry for a stored block was an entry in the log of revocations, for good (K486). A check of the release found two things.
Offloads with `expire_s = deadline - now` made about 900 entries in 1,500 calls, from milliseconds of jitter. And one tenant made over 130,000 in 70 s.

| On three nodes of 128 MiB, on a busy machine | Before | Now |
|---|---|---|
| Entries from 1,500 offloads that count down to deadlines | about 900 | 0 |
| After one tenant has shortened all it can: more memory on each node | 110-120 MB | 7 MiB |
| A new replica's first hit | 10-13 s | 0.5 s |
| The first hit after a restart of all nodes | 12-22 s | 1.1 s |

Each figure is from one run. The first row is the gain of setting times early, and the others are that of the tenant's share. That tenant's blocks had no expiry.
With both sorts of entry it can have three times as many, which took 19 MiB in a node's logs. Horizons are why a share comes back.

## Options

| Option | Verdict |
|---|---|
| The node amends the write itself, if it knows all copies | A backup of its directory brings the old time back. So can a drive, whose ring may drop a note before a block in a region that it passes over. Shared prompts, the usual case, have copies anyway |
| Hot copies live on a lease | Every hot prompt pays, with or without an expiry. An exact key may name a copy, and would miss after its lease |
| Tell all nodes, and fail if one is away | In a large store one always is |
| Each copy of the log drops entries by its own clock | Sums differ while clocks do, and entries come back from slower ones. A fast clock loses an entry that another node needs |
| **A horizon: an entry that implies the ones that it replaces** | The log stays free of clocks, and merges in any order. A wrong clock serves nothing late |

Only the last was built. `models/horizons.pml` checks it, and the simulation's `retention` scenario runs with a horizon every second.

## What depended on a log that only grows

- Readers ask for pages by position. A node now serves a link's later pages from the list that its first came from, which also protects readers of release 0.9.
- In etcd a page's number followed from the count of entries. Passing entries have pages of their own, so the others lie where 0.9 expects them.
  Readers ignore replaced entries, so pruning needs no transaction with the horizon.
- A drive's progress was a position in a list, and so was that of the reader of racks.

## Costs

A horizon is applied in one turn of a node's loop. That took 0.21 s of CPU with all of one tenant's entries leaving at once, and 0.44 s with all that tenants share.
It was 0.28 and 0.67 s before the log kept a sum for each time. There is at most one horizon in 5 minutes.

Times are set 0.5% early, and 10 s at most. For 2 s that is 10 ms, about what a drive's rounding took already. For 5 minutes it covers 1.5 s of jitter.

## Whose clock makes a horizon

A horizon that comes too soon revokes blocks on every node (K516). A node that was away cannot tell which of its writes the lost entries named, so it must drop them all.

| Who decides | Verdict |
|---|---|
| Any node, by its own clock | The first version. One node with a date a month ahead kept expiring blocks off all drives for a month |
| A node, if most of its executors agree, and not in its first minute | The second. A vote only moves the fault: with one of two nodes and the executors ahead, the other node lost all 16 of its blocks |
| Any node, but the others refuse a horizon that is ahead of them | Executors and etcd have dropped the entries by then, so a node that returns serves blocks late |
| Elapsed time alone, with no dates | An entry may be needed for a year, which no process lives to see |
| **An executor, once every node's clock has passed the time** | A horizon is never ahead of any node's own clock, so it revokes nothing that has not expired there |

I feared that a dead node would then hold the log up for good. But its clock needs no asking: it has passed its last date, or the last horizon, plus the time since.
If no running executor has ever heard it, entries stay longer by the age of the last horizon, or until it returns if there has been none.

A horizon can still be ahead of a clock that is set back. A guard used to spare the writes that began a minute later, but only in memory and until a restart, so `stored` was false.
Such a write now gets an own expiry beyond the horizon. Its offload then finds that it outlasts the time that was asked for, and makes an entry as for any other.

## A hit that is evicted before it gets its time

The time follows the claim by a round trip, and a small node may evict the block in between (K532). Its copies still need the entry, so the block failed.
An entry made blindly would have to stay for good, since it lacks the write's own expiry. So the node keeps those expiries with the open offload.

## What is left

An entry for a write with no expiry of its own cannot leave ([K513](bugs/K513-expiries-fill-the-log.md)).
