# Two copies

## The problem

A lost rack cost its share of the blocks. `copies=2` promises that `stored`, and `hit` too, mean one write in two racks.

## Who makes the copy

| Option | Why not |
|---|---|
| The executor sends each slice twice | A `hit` has another writer's bytes and stamp, which the executor lacks. So nodes would have to copy anyway. It also doubles the load on a replica's link |
| The node forwards before it answers the put | The executor would not know which node to give the verdict to, and could not go round a second that it knows to be sick |
| **The executor asks the node to copy, and then votes** | Taken. The second hop begins only when the first has ended |

With blocks of 1 MiB on loopback, an offload's p50 rose from 14 to 26 ms, and CPU from 1.3 to 2.1 s a GB. On four links of 200 Mbit/s under
overload, 294 blocks a second were stored, against 741 with one copy; half would be 370.

## Where it lies

The second could have been a column of the map, with the old second listed as a holder at each eviction. A fixed list has no map, though, and a new
executor cannot ask a dead node for its rack. So each place has an order of all nodes that does not depend on its owner. The second is then always
the first node of that order, or the first of another rack, and the editor knows nothing of copies.

A reader must not ask two nodes for every miss, since most walks end in one. It goes on only if the owner is away, or says that it is refilling.
And it does so only once an entry of the log says that the store has such blocks, so other stores behave exactly as before.

## What failed

| Found by | Mistake | Now |
|---|---|---|
| The simulation | A node's points on the ring followed its share of the *mean* capacity, so an eviction reordered the survivors | Distances are divided by the node's own capacity |
| The simulation | An heir with the old map said MOVED, but not that it was refilling | MOVED also sends a reader on |
| The simulation | The map changed in the middle of a read, and the second had become the owner | Such a read asks the new route too |
| The simulation | On a list, each dead node in the order cost another 10 s | Silence counts from when a node was last heard |
| Real processes | A listed node deleted its copy, since it took two nodes whose racks it had yet to learn for keepers | It deletes only if no greeting has changed the keepers |
| The drill | Each stand-in for a dead second was listed as a holder: 45 maps and twice the CPU, with 24 nodes | It is listed only once the second answers: 10 maps |
| The independent check (K485) | A copy that its node could not retain was confirmed like any other, so a stray with the only retained copy was deleted | Such a block stays short, and its stray stays |
| A capped link | On a list of two racks, half the nodes got all second copies | The node opposite comes first |

## Terms that change later

An earlier expiry is an entry of the log, so it reaches both copies. A renewed retention, and any use, is passed on within about 0.1 s. Without
that the second copy, which nobody reads, would be evicted first. The receiver does not pass it back, or the time in transit would renew it for ever.

## The drill

`kvpact drill two-copies`, on four shared cores. With 48 nodes those are overloaded, and both runs in etcd had three completions over 2 s after a fault.

| Nodes | Store | Stored blocks that missed | Copies made again in |
|---|---|---|---|
| 12 | etcd | 0 of 21,802 | 9.9 s |
| 12 | Fixed list | 0 of 21,656 | 12.0 s |
| 48 | etcd | 0 of 12,963 | 11.3 s |
| 48 | Fixed list | 0 of 21,537 | 13.0 s |
