# The rank's part in the log of revocations

## The problem

A node that comes back with an old directory, or none, lacks revocations. In a fixed list and on Valkey only the ranks can bring them. That was
written twice, for retirements alone, and a withdrawal used a third mechanism. A hot copy had a stamp of its own, so a withdrawal could not name it.
Nodes *purged* all copies of the blocks, handed out *passes* so that a copy on its way was refused, and took none for a second, and the rank repeated
the purge until all nodes had answered within 0.8 s.

## The design

A copy keeps its original's stamp. One entry, "these stamps", then covers every copy, present or future, so passes, purges and their timing went.
`executor/transfer/log_exchange.py` serves both backends through three members of a client: the sum of the node's log, a page of it, and `revoke`.

| Question | Options | Chosen |
|---|---|---|
| When logs are compared | A request on each new link; or the sum in the node's greeting | The greeting. Equal logs, the usual case, cost no round trip |
| Whether work waits until the node has saved what it lacked | Waiting ties the link to the node's disk. One that hangs would hold up every operation while the node still answers pings, and so never counts as sick | No. A node obeys an entry from the next request on. Only a withdrawal waits for the save |
| How a running rank learns of a retirement | Only when a link opens; by asking neighbours then, as before; by polling; by announcement | Announcement, and polling on Valkey, which cannot announce |
| What names the copy in the cache folder | The store's id; or its addresses | Its addresses. Two etcd clusters may each have a store of one name, and all Valkey stores have one scope |

The first plan compared logs only when a link opens. That fails in the very case that it is for: a rank's links are open, a generation is
retired, and a node restarts with no files. The rank has never heard of the entry, and has nothing to bring.

## Cost

A new store at an old one's addresses inherits its retirements from the ranks' machines, until that file is deleted. Valkey stores already did.
The two cases look the same, and the other choice would serve a retired generation.

A withdrawal opens a link to every node, as a purge did.
