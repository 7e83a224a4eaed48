# Slow and lossy nodes: the node times its own link, and the replica compares

## The problem

Only silence made a node sick, and two answered probes healed it. So a node at 10 Mbit/s stayed in use for good, and a rack
that dropped half its packets came back every few seconds. An earlier rule, "a tenth of the other nodes' speed", had been removed because it
took busy nodes for sick ([health.md](health.md)).

## The options

| Rule | |
|---|---|
| Compare the times of real work | A hot node's queue looks the same. And a node that is out of use has no work to show that it has healed. It is kept only as a reason to look |
| Probes that carry bytes, timed by each replica | A thousand replicas would fill even a healed link. Not built |
| The node alone decides | It cannot tell its own link from a replica's, or from a store that is slow throughout. Not built |
| **The node runs one trial at a time for all who ask, and the replica has other nodes pass a harder one** | Chosen |

The same exam takes a node out of use, and lets any sick node back. It does not replace the rules for silence and trickles:
promise 3 needs those to end an operation within 2 s, also in a store of one node and on Valkey.

## Figures

Eight nodes in etcd and three replicas of four ranks, each in a network namespace, on four cores of a shared machine. Chats, judged from 10 s to 30 s
into the fault. Each cell is one run: the share of ideal hits, and the reloads' p99.

| Fault | 0.9 | Now |
|---|---|---|
| One node is stopped | | 99.9%, 47 ms |
| Its link has 10 Mbit/s | 97.5%, 3,901 ms | 99.3%, 46 ms |
| 2 Mbit/s | | 99.3%, 39 ms |
| It runs for 0.03 s of each 0.33 | 98.9%, 2,669 ms | 99.1%, 58 ms |
| For 0.05 s of each 0.75 | | 99.5%, 33 ms |
| Two nodes are cut off | | 98.6%, 47 ms |
| They lose half their packets | 93.0%, 39 ms; sick 15 times | 98.1%, 53 ms; sick 6 times, once for each replica |

Hits are up to 0.8 points under a dead node's. The likely reason is that a dead node is evicted from the map, and a slow one is not.

The final rule was run once more: 99.3% and 46 ms at 10 Mbit/s, and 99.4% and 50 ms with the first stutter. In that run the stuttering node was
let back in once, for 2 to 3 s. The cause was not traced.

On a fixed list, `kvpact drill slow-node` gave 98.7% and 38 ms at 10 Mbit/s, and 100% and 37 ms with stutter, against 100% and 47 ms.
`kvpact drill lossy-rack` gave 100% and 24 ms, against 100% and 30 ms.

## What failed

| Version | Seen | Change |
|---|---|---|
| Each step had 25 ms of slack | A simulated node 0.1 s away was called slow, and stored blocks missed | A trial first measures the round trip, and leaves it out |
| It took the longest of those round trips, up to 0.17 s | That node's was 0.2 s, which is also what a lost packet costs | It takes the shortest, up to 0.3 s |
| All of a slow node's batches were dropped, as a silent one's are | An offload that had been moving for 3 s failed | Batches that are moving finish. With them dropped, three more tests of K29 had passed |
| One late transfer was enough | A lone offload and its reload put a slow node out of use, where a test wants them waited for | It takes three late batches. The figures above are from before that |
| Each replica found out for itself | In one seed a replica had a slow reload after the 10 s. Among hundreds of nodes, most would first meet it that late | A node that three have found slow turns all walks away |

## 10% loss

Here it was the rule for silence that misfired, and no comparison helps with that. `TCP_RTO_MIN_US` of 50 ms gives a packet four tries in 0.8 s
in place of two. These are the runs of K36, with three seeds:

| | Times sick | Stored | Prefix hits | Reload p50 |
|---|---|---|---|---|
| 0.9 | 0, 2, 4 | 92-100% | 65-77% | 1.3-1.4 s |
| With trials | 0, 0, 2 | 98-100% | 50-76% | 1.0-1.5 s |
| And 50 ms | 0, 0, 0 | 100% | 92-99% | 0.5-1.0 s |

Links among ranks keep 200 ms. TCP keeps its gaps equal for only six tries, and theirs must stay so for a second.

## Limits

- A link must fall under about 40 Mbit/s, or 170 if a node's part of an operation has 4 MiB. Other nodes must manage four times that.
  One that falls from 200 Gb/s to 1 is left to shedding.
- A trial tries the node's outbound direction. A node that is starved by other processes on its machine counts as busy.
- While cores are so short that no node passes in 50 ms, none is found slow.
