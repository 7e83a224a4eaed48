# Reading and writing through a handover

## The problem

A range that changed owner opened empty, and its blocks were copied afterwards. Until its copy came a block missed, and keys from
before the move stayed refused ([K187](bugs/K187-ranges-move-empty.md)). The range closed on one node before it opened on the other, so
one join failed 396 blocks of offloads ([K382](bugs/K382-offloads-fail-at-a-join.md)). All that kept a replaced write from being served.
Once blocks never change, any node that has a block may serve it, and only finding it is left.

## Options

| Option | Verdict |
|---|---|
| Copy first, then change the map | A change of the map would wait for copies, and writes made meanwhile need a second pass |
| The taker fetches from the giver on a miss | Slices cross two links, and a node needs a client with turns and timeouts of its own |
| The rank asks giver and taker at once | Saves a round trip, but the taker can answer before a block arrives and the giver after it has left |
| The rank asks the owner first | The same race |
| **The rank asks the holders, oldest first, and then the owner** | Chosen. A block is on the next node before it leaves the last, so it cannot slip past |

Writes take the same route, because ranks have different maps for a moment. If each wrote to the owner by its own map, a block's slices
would lie on two nodes, and the write would be complete on neither. The first node of the route decides by its own map, for all of them.

## What the first version missed

- **A node can be behind the rank,** and not only ahead. A range went from A to B and back. A reader asked B; A, still on the middle map, handed the
  block to B; the reader asked A. So a read that meets an earlier map is repeated once. The model of the handover found this.
- **A holder that is behind may own the range a moment later.** It turned the first rank's slices away and took the second's. A write now
  waits up to 0.5 s for such a node. The model found this too.
- **Every new map restarted every open walk.** With a map every 0.3 s and nodes 100 ms away, matches ran out of time. A request now keeps the route that it
  began with, unless that very place has changed, and each node that it passes counts as progress.
- **The map names a newcomer before the newcomer has read it.** Ranks dialled it at once, were told that it was starting, and backed off for up to 0.6 s, just
  when its first ranges came. Its work now waits. With this and the last, 45 of 48 seeds of the simulated joins and drains passed, where 7 of 24 had.
- **A range that goes back to a holder reverses its route.** Both nodes may then take writes, and ranks with different maps ask them in opposite orders. A rank now
  checks a claim against its node's later map. That cannot help while both nodes lag, so a join or a drain gives no range to a node that still holds it. Only
  an evicted node's return does. After that, 72 of 72 seeds passed.
- **Claims need one order,** or two offloads wait for each other. The order of addresses is no longer enough, since a claim that is passed on may go to a
  lower one. It is now the index in the route, and then the address.
- **A verdict is owed to an address, and a node can change its address.** The debt ended when the address left the map. It now goes to the nodes that
  have lately joined or that join later. A verdict names only its offload, so it harms no other node.
- **A `Get` of 4,096 exact keys has 96 KiB,** and messages could have 80. A test that builds the longest messages found it.

## Cost

A store in which nothing moves routes as before, by stretches. While ranges move, each block costs a step in Python, and a request for a
moving range one round trip for each holder. A rank that must begin again does so at its next tick, within 25 ms.

`tests/transfer/test_routes.py` runs the executor's code against modelled nodes that learn maps and push blocks in a seeded order.
`tests/transfer/test_real_store.py` joins and drains real nodes under traffic, and allows no miss and no failure.

## The second home stays as it was

A run's second home is its first candidate on another node than the first home, so it depends on the map, and `past_homes.py` works out which
candidates earlier maps may have chosen. We hoped to delete that, now that blocks follow their range. But a block keeps its *place*, so the
question remains which places to ask.

Taking the first two candidates, whatever their nodes, would need no map. With two nodes, half of all runs would then have both homes on one node.
And chains that earlier releases put at a deeper candidate would still have to be asked for, for as long as they are stored. So both rules would stay.
