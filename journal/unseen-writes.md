# An expiry for writes that the offload cannot see

## The problem

A block is stored, its node goes away, and an offload stores it anew elsewhere with an earlier expiry. The node returned and served the first write after that time (K541).
Entries of the log name writes by their stamps, and nobody knows that stamp while the node is away.

## What cannot be had

Take a node that is away for any length of time, and these four wishes:

1. Offloads with `expire_s` go on succeeding.
2. The node's other blocks are served when it returns. Some are retained.
3. None of the blocks that were offloaded meanwhile is served after its time.
4. The store's state is bounded.

Nobody else knows what the node holds, so any offloaded block may be among it. To meet 2 and 3, the store must tell the node for each of its blocks whether it was offloaded.
That takes a record of the whole set, which by 1 grows without bound. So one wish must give way in the end.

## Options

| Option | Gives up | Verdict |
|---|---|---|
| Fail the offload while a home is unheard | 1 | In a store of two nodes, one dead node stops all caching with an expiry. In etcd a node that was declared dead may return at any time, so it would never end |
| The same, only for tenants that have used a longer expiry | 1 | That is every tenant which sets `expire_s` for single requests |
| One entry that ends all of a tenant's earlier writes on that node | 2 | Each restart of a node would lose that tenant's retained blocks. It trades a rare late hit of the right bytes for a common loss |
| An entry for each block's id | 4, then 1 | It must stay for good, and every executor brings it to every node. A tenant's 8,192 entries last 8 s at 1,000 blocks a second, though almost none names a write |
| **The executor keeps the ids, and sends them ahead of its first work on that node** | 3, beyond 32 MiB and when the executor ends | No offload fails, no other block is lost, and the log gets entries only for writes that exist |

Release 0.10 had only the last. 32 MiB holds about a million blocks in offloads of 16. It costs nothing while every home answers.

## By name, on every node

That missed writes at places which no match had failed to hear (K627, K634, K635), and ended with the executor. These parts now come before it:

| Part | Rule |
|---|---|
| Lives | The log has each tenant's longest `expire_s`. A call that gives as much shortens nothing, and asks no other node. Stores without any `expire_s` keep none, so the first one begins a census of what the nodes hold |
| The round | Any other call asks every node for the blocks by name. A hit is confirmed only if all answer |
| Debts | For other blocks, one node enters the names in the log. A node pays them before it saves them or serves those blocks. They leave once all nodes have saved them |
| Blankets | Once the debts are full, the absent node withholds the tenant's writes that outlast the earliest time. That concerns only its own copies, since entries for them all would fill the log |
| Bills | Each executor keeps the names that its blanket stands for, and brings them. Wish 2 gives way only if one is lost |

An entry that all nodes must confirm before a tenant may skip the round would need no census. But a tenant that first came while a node was away could then never get one.
Refusing blocks once the debts are full was tried, and let one dead node stop a tenant within seconds (K806).

## What I got wrong

I meant to shorten all writes that the node has of those blocks. But a node that one replica cannot reach may serve the others, and they store a shared prompt anew.
A late request would have ended that write. So it names the offload's time, both as an age and as a date of the node's, and the earlier counts.
`models/unseen_writes.pml` shows that the age alone is not enough. A drive's index lacks the time of a write. Reading it for every block took too long (K636), so that is done only if the drive was written after the call (K871).

[K541](bugs/K541-a-second-write-is-not-shortened.md) lists what is left.
