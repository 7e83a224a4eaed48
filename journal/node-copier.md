# One copier between nodes

## The problem

Release 0.9 handed blocks over at 58 MB/s, so draining a node of 625 GB took three hours. The bytes were inside messages, which the node's one
loop copied and signed. One message of 256 KiB was open at a time, the giver rested as long as it had worked, and a taker served one giver.
Second copies needed a way between nodes too, and hot copies went out to a replica and back.

## The design

A giver asks which writes the taker lacks, announces a parcel, and sends its bytes from arena to arena as the taker grants them.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Who begins | The giver | A pull would reuse `Get`. But only the giver knows what it has and what that is worth, and the rule for deleting is the giver's |
| The unit of a turn | 64 KiB of a parcel's bytes | A block may have 40 MB, which is too long to keep a reload waiting |
| Yielding | A second `Turns` with its own gauges, which grants only while the replicas' has no queue | A class inside the replicas' `Turns`. Its backlog would count as an overload, and a slow partner would shrink their window |
| A link that is always full | One turn in 0.1 s all the same | Strict priority, under which a drain might never end |
| Hot copies | The same request as for a second copy, with another place | The executors' buffer. It stays for Valkey and for nodes of 0.9 |

A block's place is mixed into its checksums. A hot copy therefore gets its sums changed by the XOR of the two places, and no byte is read.

## Figures

`python -m benchmarks.copier`, one run each, on four cores of a shared machine. Blocks have 1 MiB unless the row says otherwise.
Capped links have a secret, so their frames are authenticated.

| | On the pump, with the replicas' tight window | With three times that window |
|---|---|---|
| Drain, loopback, blocks of 5 MiB | 1,333 and 2,049 MB/s | 2,526 MB/s |
| Drain, 10 Gbit/s | 80% and 81% of the link | 88% |
| Join, 2 Gbit/s, with reloads on over half of the giver's link | 84% of the rest | 95% |
| Those reloads' p50 and p99; 36 and 41 ms before the join | 41 and 50 ms | 40 and 50 ms |
| Join from three givers, 2 Gbit/s, 0.5 GB | 69% and 73% | 72% |
| Drain, loopback, blocks of 8 KiB | 192 MB/s | 223 MB/s |

The first window was too tight because a frame waits for a turn at both ends. Small blocks are limited by the loop, at about 27,000 a second.

Later runs had a crowded machine. A join of 2.4 GB from three givers at 4 Gbit/s got 86%, so the short one above probably suffers from the map's
steps, each of which discards the open parcels. The drain at 10 Gbit/s got 86%. The join under reloads got only 60%, and their p99 rose from 42 to 72 ms.
Nodes of 0.9 moved 71 MB/s in the first row's setting, with a third of its bytes.

## Wrong guesses

- I first meant to confirm a whole batch with a second question. A taker that is smaller than the batch evicts its start meanwhile, so each parcel is confirmed by itself.
- The first benchmark loaded the node that was drained. The reloaded blocks are the most valuable, so they left first and took the load with them.
