# A map for 1,000 nodes, and routine maintenance

## The problem

With 4,096 ranges, shares at 1,000 nodes differed by 25%, whatever the capacities. Every node also read
every key whenever one changed, and every member wrote an acknowledgement for every step. At 1,000
nodes that is 1,000 writes a step, each followed by 1,000 reads of 2,000 keys. We did not run that
design at that size.

## The table

| Option | Verdict |
|---|---|
| Rendezvous or ring hashing | No table, but no version for each range, which is what empties a regained one |
| Always 65,536 ranges | Every small store and each of its executors pays for them |
| **Double the table when a node would have under 24 ranges** | Chosen. Both halves keep their owner and version, so no block moves or changes its name |

A range moves only from above a fair share to below one, and only while one side is a whole range off. A
property test found that in the step that admits a newcomer, old members evened out a fraction among
themselves and then passed the same range on. Nodes that are nearly right now wait for those that are not.

Each map costs every executor a download and a decode, so a step may always move 1/256 of the ranges. A
join is six maps at 48 nodes and two at 1,000. Executors used to read the whole map whenever their watch
moved; now a comparison says that it is unchanged.

## Who reads what

The first three living nodes read all keys and edit the map. The others read their own keys, the map if
it changed, and one small key that says when a handover is complete. Only the nodes that gave ranges
acknowledge. A silent member is left out of a step, where it used to stop all joins and drains. Rounds
slow from 0.4 s to 0.8 s as the store grows, but not for a node whose lease is at risk.

`python -m benchmarks.etcd_load --nodes 1000` ran the shipped rounds and 1,920 followers on threads (these then watched etcd), with
three etcd 3.4.23 members, on a shared 32-core machine at a load average of 27 to 74. Two runs:

| | First | Second |
|---|---|---|
| All nodes start, until all serve | 4.6 s | 3.9 s |
| Shares differ by | 3.1% | 3.1% |
| The map, packed (it grows as ranges scatter) | 5 KB | 5 KB |
| etcd at rest, all members | 5.6 cores | 6.1 cores |
| A death, until all executors know | 9.4 s | 9.9 s |
| A join, and a drain | 5.4 s, 4.3 s | 3.6 s, 4.4 s |
| etcd returns after 10 s, until all serve | 4.1 s | 5.8 s |
| Rounds without a lease during the join and drain | 6 | 0 |

The six did not recur when we traced them. We guess at timeouts while 2,920 clients fetched a map, and
added the shorter gap for a lease at risk after these runs.

## Joins and drains

`python -m benchmarks.membership join drain --nodes 48 --replicas 8 --ranks 1`, once each, with `match`:
the worst 10 s kept 99.0% of an ideal cache's prefix hits in a join, and 98.1% in a drain. With each
block placed alone, a simulation of the chat trace had given 34%. The gain is that of runs, which move whole because a range is
chosen by the bits that a run's blocks share.

## Restarts and drains

A restart had to fit in the 5 s of a lease. Making that longer for all would slow every failover, so a
node says when its stop is planned: on SIGTERM with a data directory it writes 60 s of patience into its
record. Its successor rewrites the record each second while it loads, which restarts the count at any
capacity, after a crash too. It waits a second before the first, or a node that fails at every start
would keep its ranges for ever. One that dies late in every load still does, until it is drained.

Pauses and kills of 3 s in turn used to change the map in two runs of three, when a new process was paused
before it had registered. A node that is away for 8 s on end cannot be told from a dead one, so that limit
stands; the lighter client shortens the start. Three runs of `flapping` changed nothing, though the harness
now lets a process listen before it pauses it. The simulation covers the harsher order, with 6.5 s away.

A drain used to end with its key deleted, so `Restart=always` made the node join again. `Restart=on-failure`
would have left the same trap for a reboot or for Kubernetes. The key now stays. Only the process that was
drained exits; its successor stays up and out, so no supervisor loops.
