# A log is whole or not, and a write is old or not

## The problem

A node that was put back to a backup may hold blocks whose ban only an absent node has. Release 0.12 withheld such blocks by comparing times: since when a log was whole, when a node
was born, and when a write was made. Those came from several dates and timers, and independent tests broke each comparison.

| Bug | What was compared | Seen |
|---|---|---|
| [K1154](bugs/K1154-copies-escape-withholding.md) | A copy's age on the giver's timer, with the taker's start | 28 of 96 and 55 of 100 erased blocks were served |
| [K1202](bugs/K1202-late-node-hides-new-blocks.md) | The same, the other way | 38 of 100 new chains missed |
| [K1155](bugs/K1155-old-date-vouches.md) | One node's date with another's birth | 19 of 64 erased blocks were served |
| [K1201](bugs/K1201-withheld-write-hides-a-new-one.md) | Two writes' times, on a timer that had gone back | 17 of 24 chats missed right after `stored` |

## The rule

A log is whole once it has been given a whole one, or all. Until then the node marks each write that comes from a rank, or from a node that serves it, and a request passes over all others.
That is one more reason in `Hiding`, so the search goes on to the block's next write. `protocol/vouching.py` says why it is enough.

### Which writes to mark

| Option | Why not, or what it costs |
|---|---|
| A flag in each write's record | A drive's index has no room for it, and no stored format may change |
| Mark the old writes, whose number is fixed at the start | A drive that opens late brings more. A mark that is lost would serve a banned block |
| Mark the new ones on a node that had files, and the old ones on a node that began empty | The prototype did, and it passed the scripts. It has two modes, and in the second a lost mark leaks |
| **Always mark the new ones** | A lost mark is a miss. A new node marks too, until its log is first whole, since it may be given old writes |

A mark is a window of 64 stamps, for one store. Release 0.12 used spans of 4,096, which an old offload shares with a new one 64 times as often.
Marks are never dropped for their age ([K1187](bugs/K1187-busy-node-withholds-new-blocks.md)). When they have doubled, a scan of the node drops those whose writes are gone.

### Telling a restart from a restore

The seal beside each log has its inode and its time of change, and a snapshot of the device keeps both ([K1156](bugs/K1156-snapshot-passes-for-a-restart.md)).

| Option | Why not, or what it costs |
|---|---|
| A token in `/dev/shm` that each start replaces | A snapshot of a running node has the current token, and lacks the bans that came later |
| A twin of each log's seal there | The prototype did. It takes a file for each log, and one more for the marks, which can be lost apart from them |
| Trust no seal after a new mount | Some file systems roll back in place |
| **One file there, with the number of bans, the stores that are whole, and the marks** | Files with fewer bans have been put back. A new container counts as a reboot |

## Who else can vouch

If all nodes reboot and one stays away, the others see what they would after a restore ([K1200](bugs/K1200-absent-node-hides-all-blocks.md)). Two other witnesses may have run throughout.

**etcd can.** A ban succeeds only once etcd has it. The question is whether etcd has gone back too.

| Evidence | Why not, or what it costs |
|---|---|
| Its revision, which each node saves | That goes back with the node's files |
| Its cluster id, its Raft term, or a lease | A copy of its files has the same id and leases, and a term rises at a plain election too. Not built |
| **The start of a member's process** | Only `/metrics` tells it. Where that cannot be reached, etcd does not vouch, and all is as before |

A node whose log is whole and equal to etcd's writes a seal there, for each member. It names that process, the map's origin, and the revision of another key, which changes if keys are copied back into a running etcd.
Only the map's three editors write seals, each asking one member every 30 s. A node that withholds asks after a random wait of up to 50 ms for each node of the store.

**A rank cannot.** A ban need not reach it. In one run the nodes stop, and come back after a reboot. In the other they stop, start again while the rank is idle or cut off, confirm a ban, and are put back to
snapshots from that stop. The rank has seen the same last processes, the same silence and the same new ones, and every file is the same. So on a fixed list the wait stays.

## What we got wrong at first

- `kvpact status` called the withholding nodes `degraded`. Two scripts that wait for the running nodes to be `ok` then never went on, as an operator's would not. The cause now stands with the node that is awaited.
- It would also have failed after any reboot of all nodes, until a replica came. That replica vouches before its first request, so `status` says nothing of it.
- Ranks looked for whole logs only on behalf of nodes that withheld. A large new store would then never have had one. They now look for every node whose log is not whole.
- The seal in memory was named by a random token, so one that a start could not match stayed, and could be matched later ([K1353](bugs/K1353-earlier-seal-vouches.md)).
- We trusted no seal of 0.12, and took the never-whole store for a corner. A roll of such a store then hid every block ([K1352](bugs/K1352-no-log-is-ever-whole.md)).

## Cost

- Until a replica has once reached all members, no log is whole, and a reboot of any node withholds its blocks. Release 0.12 freed them by the date of another node's start.
- The first replicas of a new store read every node's log, 16 at a time, until one is whole. That was not measured on a large store.
- While its log is not whole, a node keeps one or two numbers in a set, and makes one small write to `/dev/shm`, for each batch that it stores. A whole node does one more test for each request.
- The new blocks of a drive that is away during a scan count as old when it returns.
- A node with files leaves one small file in `/dev/shm` until the next reboot.
