# A map of volumes, with no leases

## The problem

While a key could be replaced, only one node at a time might serve it. That took leases, eras, tenures, salts, roll
calls and a proof that etcd had not been restored: 4,476 lines. Each of them emptied good blocks when it was in doubt. A node
that returned from an eviction started empty, so a 16 s cut of etcd's rack emptied every other node. A new address was a
new node. A moved range opened empty, and its blocks missed until they were copied.

Once blocks never change, a map cannot give a wrong answer. It only has to say where to look.

## The design, and what else was considered

Only the chosen design was built. The other options were rejected by reasoning, unless a simulation is named.

| Question | Chosen | Rejected |
|---|---|---|
| Who moves a block? | The giver pushes all that its map assigns elsewhere | The taker pulls, as before. It must know from whom and how far it has got, which a restart loses |
| When may the giver delete? | The taker owns the block by the very same map, and the giver still has that map | "The taker has it." Two nodes with different maps then confirm to each other, and both delete |
| How is a moving block found? | The map lists earlier holders, and ranks ask them first | The taker fetches on a miss. That puts a second hop, and a second queue, inside a node |
| How does a holder get off the list? | It reports the version by which it is clean | A list of finished moves, which a restored etcd or an old directory makes wrong. Here a node that finds unlisted blocks just says so |
| Who takes writes during a move? | The giver, until the taker has that map | Closing the range at once, which failed offloads (K382) |
| A node with no directory | Is named by its address | A new id at each start, with a rule for inheriting. Each restart would change the map, and a drain would not outlast one |
| Where do drains live? | In the map, so nodes put them back after a restore | Keys of their own, as before |
| A node that has lost only etcd | Stays, if it answers the editors | Eviction, which only leases made necessary. The special case for a wrong login went too |
| A rank knows a later map than the restored store | The store skips ahead | The rank goes back after a while. That needs a timer, and versions would no longer order answers |

An old map's addresses become names. So the upgrade needs no rule of its own: a directory takes over the name that it
comes from, as it does when it replaces a node with no directory.

## Two waits are gone on purpose

- **The probation.** An evicted node had to live for 5 s before it rejoined, since each return emptied ranges. Now it gets
  its ranges back at once, because it has their blocks. One that flaps costs two maps in each 8 s at most, and no block.
- **The wait for a loading node.** A thread kept its ranges for as long as it loaded, for up to three failed starts. Now it
  is evicted like any silent node, after 60 s if it was stopped with SIGTERM. Its share takes offloads meanwhile, and it gets all back.

## What went wrong on the way

- **A range went back to its holder.** After an undone drain, two maps put the same two nodes in opposite orders. Ranks with
  different maps sent one block's slices to both, and the offload failed. The simulation showed it in 3 of 72 seeds. A step now picks
  another range. It waits only if the giver has no other.
- **Every report made a map.** A join of one node took 10 maps, and each made ranks begin their walks again. With nodes 0.1 s away, matches ran
  out of time. Reports now wait for the next regular step, and ranks restart only what has changed.
- **A lone node counted as its own majority,** and would have served an old directory before etcd had answered. It now tries etcd for 2.5 s first.
  Peers that start with no directory do not count either, until they have read etcd's log.
- **Plain reads of etcd seemed enough,** since each change compares revisions. But a node whose member answers from the past
  believes that it is in touch, and never learns another map. Each round again asks the Raft log for the revision.
- **A directory that was started in a namesake store** handed its blocks over there, and spread its retirements. At first that was written off as
  a limit, since a store that was founded anew looks the same. A review showed the loss: 173 of 256 blocks were left. The node now saves
  etcd's addresses with its map, and refuses another origin at other addresses.
- **Strays were listed by range.** Blocks of plain keys then arrived one to a segment, which was slow and used up the taker's memory.
  They now keep the order of the scan.
- **A node with a slow link to etcd** (0.6 s a call) learned of an eviction too late for promise 6. It now asks other nodes as soon as etcd is 1 s overdue.

## Numbers

One of two nodes is drained while a rank matches stored chains of 64 blocks, on four cores of a machine that was overloaded by other work.
So the counts hold, but the times (9 to 32 s, against 12 to 16 s) compare nothing. One more run of the new code, with
the small blocks, had not ended after 100 s, at a load average of 65. Its cause was not established; a later one took 6 s.

| Blocks | Matches that stopped short, 0.7 | Now |
|---|---|---|
| 16,384 of 64 KiB | 581 of 947, and 470 of 810 | 0 of 742, and 0 of 1,298 |
| 256,000 of 1 KiB | 428 of 682, and 398 of 670 | 0 of 508, and 0 of 437 |

## What is left

- An etcd with no store of that name cannot be told from an emptied one, nor a drill's copy from a restored one. A node brings its
  revocations to both. (Later: at other addresses it can be told. See [K410](bugs/K410-empty-etcd-gets-revocations.md).)
- A rank on a new machine cannot know a node's address while etcd is down, unless its URL names one.
