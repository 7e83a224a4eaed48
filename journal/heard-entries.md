# Passing on what a node has announced

**The problem** is [K1210](bugs/K1210-log-entries-are-echoed.md): an entry reached each node once for each executor. The echo had a purpose, though. It is why no node serves a rank a block that the rank
knows to be banned, and why a ban that reached only one node reaches all.

| Option | Result |
|---|---|
| Pass on every kind but those about pairs | The prototype. On 48 VMs it cut the requests from 1,276,001 to 31,216, and 98.3% were hit on time. But quotas, eras and bans are still echoed, and an entry about pairs whose maker dies never spreads |
| Pass on nothing, and compare logs only when a link opens | Not built. A rank could be served a block whose ban it knows |
| Let nodes tell each other | Not built. Listed nodes do not know each other unless there are copies |
| Pass on only ahead of the next batch | Not built. At full load every executor has a batch for every node before its drives have synced, so the echo stays; and an idle store never spreads a ban |
| **Wait a random 1 to 3 s for the node's own announcement. Send a ban sooner, if there is work for that node** | Chosen |

The first executor whose time is over brings the entry, and the node's announcement cancels all others. In the simulation, with 24 executors and 6 nodes, each node gets an entry once if its maker reaches all,
and at most 6 times if it reaches only one. Before, that was up to 25 times in either case.

**What is not bounded by a constant.** A ban goes to a node once more from each executor that has work there between the first node's announcement and that node's own. It rides ahead of a batch, and costs the node no I/O.
Witness entries are still passed on at once, since new links wait for the answers. So is what an executor reads when a link opens. Valkey announces nothing, so there each executor still brings each entry to each server once.

An executor does not vouch for a node that may lack a ban which it has heard of.
