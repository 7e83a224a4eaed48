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
| **A horizon: an entry that implies the ones that it replaces** | The log stays free of clocks, and merges in any order. A wrong clock costs hits, but serves nothing late |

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

## What I got wrong

At first a node made a horizon by its own clock alone. One node with a date a month ahead then kept expiring blocks off all drives for a month (K516).
Executors now say their date in their greeting, and most of them must agree.

## What is left

An entry for a write with no expiry of its own cannot leave ([K513](bugs/K513-expiries-fill-the-log.md)).
