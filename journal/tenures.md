# Placed keys without etcd

This is the design up to release 0.7. [A map of volumes](volumes-in-a-map.md) has replaced its leases, eras and tenures.

## The problem

A node served nothing without a lease. With 240 replicas on 48 nodes, a 15 s loss of etcd's quorum
stopped the whole cache for 26 s, because all 1,920 ranks also held watches and retried together.

The lease keeps an old owner from serving a write that the new owner has replaced. A placed key is
written once, so we first asked whether it needs any rule. It does. A range moves from A to B, B lacks
the block, and a second write of the same key is reported `stored`. A rank with an old map then reads
the first write from A. That is the planted bug `placed_key_follows_its_range`.

## The rule

All who use one key must meet in one index. Only the chosen design was built.

| Option | Verdict |
|---|---|
| Nodes lease from each other | A second consensus protocol |
| The key names its node's tenure of the range | The simplest to check. But `extend` makes keys for any node and asks nobody, so each match would carry the table of owners to the scheduler |
| The key names its match's map, and the node checks that | A node that is a moment behind refuses everything after each change of the map |
| **The key names its match's map, and the rank checks that. The request names the node's tenure** | Chosen |

The map records the version that assigned each range. So a rank can tell whether a range has moved
since a key's map, and if it has, the rank sends nothing. That leaves two machines behind one address,
which the tenure tells apart. Blocks keep their ids and their names in the index, so those of release
0.2 are found: five chains of 700 blocks that it stored on three nodes all hit after an upgrade, with etcd
and without. Its keys name no map, and are served under the lease as before.

Three details came from asking what a restore of etcd can do. Each is a planted bug in
`models/tenure.pml` and in the simulation.

- A restored etcd uses a version number a second time, so a map's id includes its random stamp. The
  map keeps 256 stamps, and an older key misses.
- A new tenure counts as a move of all the node's ranges.
- Placed keys outlive a roll call that not every member answers, or one death during an outage would
  empty the cache. But that era may begin from a backup, in which a range has an earlier name, and a
  node may still hold a block under that name. So a node whose last map did not lead to the current one
  begins a new tenure. Random restores never reached this; the `undone` story aims at it.

The model holds for four maps and three writes, in 1.5 million states. Five maps did not finish in 280 s.

## What it costs

- A request whose match came before a range moved cannot store blocks in that range. They used to go to
  the new owner. An operation that mixes keys of several maps is judged by the oldest.
- The ranks of a replica hear of a map at different times. One that is behind a key would fail all its
  blocks, moved or not, as the test of a join shows when the wait is taken out. So it holds the operation
  for up to 1 s, and asks one node after another.
- `retire` cannot wait for leases to end. It needs each node's word.

With all three members of etcd killed for 20 s under `kvpact bench` (2 replicas of 2 ranks, 3 nodes), and
a node joining afterwards, 99.96% of blocks were stored and no promise was broken. One run, on a busy machine.

## A restart during an outage

At first a process served nothing until it had had one lease. An independent check saw a node resume 3,324
blocks and then fail every operation for 14 s, against promises 6 and 7.

| Option | Verdict |
|---|---|
| Take the map from a rank or another node | It would not know that the tenure is its own. The map would have to name each member's socket |
| Read it from etcd without a quorum | No help if all members are down |
| **Note the last map, with the socket that served by it** | Chosen |

A node may go on with its last map for ever, so a successor that has its socket, its blocks and that map is just
the same node. The note lies in the data directory, in the same file as the node's memory of etcd. A successor
without the blocks may use any earlier note, since it has nothing to bring back, so a cache directory will do.
It must not vouch for etcd by that note, and it begins a new tenure if etcd turns out to lack that map.
`models/tenure.pml` breaks if an old note is used with the blocks, or by another machine.

A reboot changes the socket's id. We did not try to tell a rebooted machine from a clone of it.

The price falls on `retire`. It used to pass over an evicted node whose process was gone. That process can now
return without etcd and serve the generation to a rank with an old map, so `retire` fails until the node is back
or drained. And a node uses its note only if etcd has not answered within 0.4 s, so that it learns of retirements if it can.
It first waited for a call to fail, which took 2.7 s on real machines without a quorum.

## Ranks learn the map from the nodes

Each rank keeps a question open at one node, which answers when the map changes, or after 0.2 s. The answer
carries the map only if the rank lacks it. We first had ranks poll five times a second, which costs the
same and leaves them up to 0.2 s further behind a handover.

Twelve nodes, one etcd member, and 480 followers in one process, on two cores of a busy machine. One run each:

| | Ranks watch etcd | Ranks ask nodes |
|---|---|---|
| Calls to etcd a second, with no ranks | 60 | 60 |
| With 480 ranks | 222 | 60 |
| In the 8 s after a 15 s pause of etcd | 327 | 85 |
| etcd's cores, with 480 ranks | 0.36 | 0.11 |
| etcd's open descriptors | 507 | 27 |
| Cores that the ranks add to each node | 0 | 0.006 |

A rank goes back to etcd once it has tried every node and none had a lease, or twenty in a row did not
answer. In an outage a lap takes 1.5 s a node, so etcd's load depends only on the ranks for each node. That
read needs no quorum. If no member answers, the rank takes the nodes' addresses from a file that an earlier
rank left. It does not take the map from there, since it would then call the nodes of a store that is
long gone sick.

## Nodes that were called sick

- **A store that is forming.** A rank could read the first map before a node did, and took the node's
  refusal for a failure. The refusal now says that the node is starting, and is not reported.
- **After a power loss.** No link is closed, so each rank found its own dead link at a different time,
  and two such reports make a node sick. A link that closes after a quiet spell is now dialled again, and
  what was sent on it is sent once more. Only the new link's failure counts. This was tested with a proxy
  that swallows a request and then resets the link, and not on machines that lose power.
