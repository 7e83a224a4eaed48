# A node that moves while etcd is down

## The problem

Ranks know a node's address only from the map, and only etcd orders maps. So the blocks of a node that moved during an outage missed until its end ([K882](bugs/K882-node-moves-while-etcd-is-down.md)).

| Option | Result |
|---|---|
| Send calls for the old address to the new one | Built twice, and undone. A copy of a directory drew the writes of a paused original, and took them along when it exited. Rerouted links outlived the outage |
| The node issues the next map itself, and etcd gets it later | Not built. If only that node has lost etcd, its map can displace one with a newcomer, and bans would then not wait for that newcomer |
| **The new address is one more stop on the route, for reads** | All blocks are found in the simulation. No link is rerouted, and no write changes its node |

Routes exist already, for handovers: a read asks earlier owners, and then the owner. A moved node stands ahead of its old address, and answers a write of that share as an earlier owner does.
So a paused original stays on the route, and loses nothing to its copy. Two nodes that swap addresses need no rule of their own.

Nodes tell each other with the questions that they ask anyway while etcd is away, and ranks hear it with the map. The news holds for one map, and a node or a rank drops it once etcd answers.

## Costs, and what is left

- A copy that was started by mistake during an outage may have confirmed a retention. So it then [joins under a new id](twins.md), and does not exit.
- Replicas of 0.11 do not read the news. Until `kvpact upgrade` nobody does, since they may shorten an expiry without that node.
- A second copy on a moved node is not found while its owner is away too.
- If all nodes move at once, no process has any other's address. Each sees what it would if the others were dead, and misses.

All of this was tested in the simulation only.
