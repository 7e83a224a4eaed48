# The store commits whole blocks

## The problem

With one key for each slice, two replicas that write the same block at once leave a mix, and every
call reports success. A block must become visible whole, only after its verdict, and an older write
must never return after a newer one was reported `stored`.

## Options

Compared on paper; the last was built, and `models/store.pml` checks it.

| Option | Why not |
|---|---|
| A key for each slice, with the write's id in the value | Readers detect a mix, but two racing writers can destroy both writes, and slices are evicted one at a time |
| Slices anywhere, and a manifest written last | A second round trip for every read, and one sick node of 48 touches 15% of blocks |
| Publish before reporting `stored` | A node's reply then decides the verdict after the ranks have agreed on it |
| **All slices on one node, hidden until the verdict** | Chosen |

The subtle part is the gap between the verdict and its publish. A rank may report `stored` and the
publisher then die. If the node went on serving the older write, a reload would get replaced bytes.
So a write hides its predecessors from the moment it is complete, and expiry drops them too.

## Details that changed while building

- **Who publishes.** Not the leader, which is already the busiest rank, but each rank in turn. All
  others keep the verdict for 2.5 s and repeat it if the epoch ends. Every rank aborts for itself,
  because the leader may never have seen the operation.
- **Readers wait once an operation.** A wait of 0.25 s for each batch would make a 1,500-block
  prefix whose writer died take over a minute to miss. A wait once for each write would let a
  second reader miss just before the publish, which breaks "saved means readable".
- **`if_absent` can deadlock.** Two rivals each win some nodes and wait for the other's verdict.
  The lower tag overtakes a rival that has gone quiet. That alone moved a racing prefix 1.2 to 2.0
  times. Claiming the first block's node before the others brought it to 1.00.
- **Abandoned writes blocked a small node for 10 s.** The simulation found it in 3 of 10,000 seeds.
  A node that needs room now gives up on offloads that have been silent for 2 s.
- **The arena hands out lists of extents.** One extent a block is simpler, but going from small
  blocks to large would then evict almost everything to open one hole.

## How long a staged write waits

Independent checks lost blocks after `stored` in three ways, all from the node's timers: an offload
that took over 10 s on one node expired on the others; a verdict died in a socket that was reset; and
the 2 s rule above dropped complete writes.

| Option | Why not |
|---|---|
| A longer expiry | Any bound is too short for some offload, and lengthens what a dead replica hides |
| No expiry while the writer's link is open | A broken link must lose nothing, and an open one proves little |
| **Executors hold their open offloads, and repeat a verdict until it is answered** | Chosen. Expiry is 15 s: a hold's gap, 10 s of broken link, and a redial |

- **Two promises pull apart.** Keeping every complete write for 15 s broke recovery within 10 s on a
  node that a dead replica had filled; the simulation found it within minutes. Such writes may now be
  evicted after 7 s, under the same floor as published ones ([simulation](simulation.md)).
- **A frame can outlast the expiry.** Holds begin with the first answer, so 3 MB at 0.15 MB/s expired
  on its way in. Bytes that move now count as a hold.
- **Overtaking a quiet rival was wrong once its write is complete.** On starved cores a verdict took
  over 0.15 s, and an `if_absent` offload replaced a block that had been reported `stored` before it
  began. It now waits, and if two wait for each other the higher tag fails those blocks. Two
  offloads that overlap in time can still both be stored, if the first stalls before it is complete.
