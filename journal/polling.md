# A thousand nodes and one etcd

## The problem

In 0.9 every node made two calls to etcd in each round, and read again after any write. With 1,000 light nodes (the rounds alone) and three
members of etcd 3.4 on four shared cores, in one run:

| | 0.9 |
|---|---|
| etcd at rest | 2.08 cores |
| Cold start | 7.5 s |
| One node joins; one is drained | 27 s; 21 s, with 2,000 failed rounds |

## Options

Only the last was built. The others were ruled out on paper, from a cost of about 0.8 ms of etcd's CPU a call.

| Option | Why not |
|---|---|
| Longer rounds and leases for all | Half a core allows a round in about 5 s. A crash would be noticed after 15 s, and nodes would lag behind the ranks' map |
| Watches | They carry the map, but 1,000 leases of 2 s still need 1,250 renewals a second. Each map is 1,000 reads of up to 94 KB |
| Long leases, and neighbours that delete a silent node's record | A lost rack takes its watchers along. And 0.9 takes the first three records for the editors, dead or not |
| **Editors poll, and most nodes keep no record** | Chosen. 0.9 already counts a member that has no record and answers as running, so no key changes its meaning and no message is new |

## Figures

`python -m benchmarks.etcd_load`: 1,000 shipped nodes without blocks, over TCP, on 32 cores.

| | Runs |
|---|---|
| etcd at rest, three members together | 0.41 cores |
| Cold start | 6.0, 4.5 and 4.8 s |
| 100 fall silent; with all editors among them | 13.2 s; 13.6 and 14.3 s. Of these, 12 s are the wait that keeps a short break from changing the map |
| 100 join, before reports were gathered | 27 s and 30 maps. Two runs were stopped unfinished, after about 20 and 30 s |
| 100 join, with reports gathered | 9.3 s and 8.4 s. A third run had not ended after 60 s, while the host withheld over half the CPU |

With 30 joining 300 on four cores, gathering alone cut the maps from 8 and 8 to 5 and 4, and the time from 9.0 and 8.3 s to 9.2 and 6.0 s.

## What failed

- **The old benchmark hid a storm.** Its nodes had no network. Real ones each dialled 256 peers for their logs as they started, and of 300 only 12 served
  after 30 s. A node that has etcd's log now asks four, and the 300 start in 6.3 s.
- **Overload fed itself.** On a host that withheld half of the CPU, two cold starts took 27 and 31 s, and etcd stayed at 1.96 cores. The editors kept losing
  their records of 2 s, and each successor dialled every node anew. While a crowd is at etcd, their records now last 8 s. That kept them in place
  for longer, but 550 nodes on four cores still do not start in a minute: their idle turns alone took three of the cores.
- **`nice` for the nodes,** to spare etcd, made a start of 300 take 42 s.
- **One editor's word evicted nodes that the others reached.** The simulation found it, twice. The second time the only editor that
  reached them was paused, and they had no time to turn to etcd. Editors now list whom they miss, and a node goes only once all have missed it for 4.8 s.
- **A restore hid chains (K460).** With a dozen nodes the simulation lost maps under which the store had been small. The map that was put back said
  that no range had ever moved, so walks left out the deep homes. It now says that all have.

## Maps for ranks

Ranks kept the source that they drew first, so a store's founders answered them all. With each map a rank now draws one node, and moves there if that node is new.
And it gets the difference: 1.2 to 1.4 KB in place of 99 KB when one of 1,000 nodes in three racks goes. That takes the node 5 ms once, and the rank 17 ms, so it saves bytes and no CPU. Nodes still get whole maps, since they save and pass on those very bytes.
