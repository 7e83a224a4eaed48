# A link that outlives a move of its address

**The problem.** When a name, a proxy or a NAT is pointed at another machine, connections that are open stay with the old one. In 0.7 terms and sightings
ended them. 0.8 dropped those, so a replica with an old link and one with a new link shared no block, for as long as the old link lasted.
No answer was wrong, but a reload right after `stored` missed with no fault in sight. The test of that scene had been rewritten to expect the miss.

| Option | Verdict |
|---|---|
| Check the address at each miss | Nearly every match ends in a miss, and a check is a whole handshake |
| Give links a short life | Work in flight must be repeated, and a name server's outage would fail work that it does not touch today |
| Check only links that are in use | The first offload after a rest would go to the old machine |
| The node calls its own address, as in 0.7 | It may see the address otherwise than its callers do (K2, K171) |
| **The executor calls each linked address every 8 s, and compares the process that answers** | Chosen |

The move itself is a fault, since the old machine's blocks are out of reach after it, and promise 6 allows 10 s to recover. A check that
fails or gets no answer changes nothing.

Only fixed lists are checked. In a store in etcd each node has an address of its own, and the map says when that changes. Those are also the large
stores, in which a node would get over 100 such calls a second. Valkey's client already compared processes when it asked for the cluster's shape.

The test is `test_an_open_link_follows_its_address`.
