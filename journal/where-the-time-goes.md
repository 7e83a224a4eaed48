# Where the time goes

These are earlier measurements of release 0.12 (aeda2901), from two studies that were made before any work on speed. They were not repeated for this page. No machine at hand can carry the brief's bytes, so both use stand-ins.

| The machines | Took | The limit | The cause | So |
|---|---|---|---|---|
| The fleet mostly waits | 69 ms for a short reload | 8.2 ms | Three trips, each behind the 13 ms of slices that the node has let into its own link | Change how they coordinate |
| After a fault, the tail | 60-67% hit on time over 69 s | About 94%, if only the absent third missed | The store makes work for itself once the nodes are back | Stop making work |
| One node is busy | 1,259-1,515 blocks a second, of the brief's 1,770 | 5,960 on 400 Gb/s, both ways | An operation costs it about 100 requests | Give it less to do |

## The fleet

The `quarter` scale model has the brief's 240 replicas of 8 ranks and its 48 nodes, with shrunken slices and links capped at 200 Mbit/s. It ran on 64 VMs: 48 of 2 cores for nodes, 15 of 8 for ranks, and one for etcd.
An idle round trip took 2.8 ms. Every request has timestamps at both ends, which costs about 4 ms a match. Each figure is one run unless two are given, and the stolen time varied from run to run.
The ranks' machines had already met their tenants, which hid [K1210](bugs/K1210-log-entries-are-echoed.md). Each replica has one executor, so no votes are sent.

### One request

Times are ms along the critical path. Each pair of columns has the typical request (the mean of percentiles 40 to 60) and the mean of the slowest 1%. A short reload has 4 blocks, and a typical long one 235.
"After the cut" is 10 to 58 s after a third of the nodes were back from a real loss of power.

| Phase | Calm: short | 1% | long | 1% | No cap: short | After the cut: short | 1% | long | 1% |
|---|---|---|---|---|---|---|---|---|---|
| Due, until the executor has all 8 calls | 2.3 | 6.2 | 3.0 | 7.7 | 1.7 | 2.9 | 3.6 | 3.4 | 3.9 |
| Match: executor's work, dials, ticks, its loop | 2.7 | 37.6 | 4.1 | 16.7 | 2.1 | 9.8 | 54.7 | 15.3 | 15.2 |
| Match: **network to the nodes** | **19.8** | 38.5 | 23.2 | 24.3 | 4.0 | **81.3** | 112.7 | 105.6 | 118.3 |
| Match: waiting for the node's loop | 5.3 | 14.9 | 6.8 | 10.6 | 3.1 | 30.3 | 180.3 | 50.1 | 80.2 |
| Match: read, until the node's loop sends | 3.5 | 7.8 | 4.7 | 6.8 | 2.2 | 17.4 | 104.6 | 26.0 | 42.9 |
| Match: **network back** | **9.5** | 27.9 | 12.1 | 21.3 | 2.7 | 28.8 | 60.9 | 41.1 | 45.8 |
| Match: a rival's verdict | 0.1 | 24.0 | 0.1 | 0.1 | 0.0 | 0.3 | 0.1 | 1.7 | 0.2 |
| Agreement | 0.2 | 1.0 | 0.3 | 0.6 | 0.2 | 0.3 | 0.2 | 0.3 | 0.4 |
| 8 polls, 8 submits of the reload | 3.9 | 12.1 | 5.9 | 16.5 | 2.8 | 4.8 | 6.3 | 6.6 | 13.1 |
| **Reload's request reaches its node** | **9.2** | 17.2 | 15.9 | 75.2 | 2.2 | 28.1 | 93.0 | 52.2 | 330.7 |
| Waiting for the first turn, or the disk | 1.2 | 2.8 | 4.2 | 53.6 | 0.3 | 3.0 | 3.9 | 6.7 | 264.2 |
| **Transfer**, with later turns | **9.4** | 26.9 | 137.4 | 857.9 | 3.3 | 11.8 | 16.3 | 217.2 | 1,355.9 |
| Verdict | 0.3 | 0.7 | 0.4 | 0.5 | 0.3 | 0.4 | 0.3 | 0.5 | 0.7 |
| Last rank's poll | 1.5 | 7.1 | 3.1 | 5.6 | 1.1 | 2.1 | 2.1 | 3.6 | 5.8 |
| **In all** | **69** | 225 | **221** | 1,097 | **26** | **222** | 639 | **530** | 2,277 |
| **Least possible** | 8.2 | 8.2 | 47 | 137 | 5.6 | 8.2 | 8.2 | 54 | 181 |
| Budget | 61 | 61 | 707 | 2,374 | 61 | 61 | 61 | 704 | 2,251 |
| Questions; trips in series in the match | 14; 2.0 | 14; 2.0 | 12; 2.1 | 19; 2.3 | 15; 1.9 | 74; 4.6 | 91; 5.4 | 63; 6.0 | 88; 6.3 |

The least possible time is two idle round trips, for the match and the reload, and the bytes from the request's busiest node at 25 MB/s. It counts no CPU.

Of the short reload's 69 ms, 43 go away without the cap on the links, and are mostly queues there: a node keeps 325 KB in flight, where an idle round trip needs 70. Three trips through idle tunnels take 10, and work and wake-ups 16.

### The machines

In cores, for the median machine and, in brackets, the worst. "Recovery" is the 20 s after the nodes were back.

| | Node, of 2: calm | recovery | Ranks, of 8: calm | recovery |
|---|---|---|---|---|
| The product, with the load's drivers, computing | 0.55 (0.73) | 0.74 (0.81) | 2.09 | 2.79 |
| The tunnel | 0.21 | 0.25 | 0.38 | 0.43 |
| Idle | 1.03 | 0.71 | 4.69 | 3.87 |
| Stolen | 0.01 (0.65) | 0.02 (0.94) | 0.05 (0.60) | 0.13 (0.64) |
| The product's threads in the run queue | 0.10 (0.35) | 0.24 (0.62) | 0.58 | 1.23 |
| The tunnel in the run queue | 0.05 | 0.06 | 0.03 | 0.04 |
| Disk busy, share of the time | 2% | 2% | 0 | 0 |
| Receiving; sending, MB/s | 22.3; 9.2 | 21.8; 7.1 | 27.6; 68.4 | 20.0; 63.9 |
| In sockets' send; receive queues, KB | 186; 27 | 251; 113 | 979; 23 | 1,681; 24 |
| Segments resent a second | 0.8 | 3.9 | 1.2 | 13 |
| The deciding loop ran; waited for a core | 50%; 6% | 66%; 13% | 8%; 1% | 12%; 4% |

They mostly wait for the nodes' inbound links, which have a turn in flight 99% of the time. The median offload waits 202 ms for its first turn, and then takes 93.

### The phases of a recovery

16 nodes lost power for 7 s. The last two runs have four prototype patches, which are not in the product: they declare a node dead only after 300 s, shed from a queue of 1.5 s, ask second copies only for tenants that have some, and have an overloaded node report a longer wait.

| Half / 90% / the last, s after the cut | No patch | No patch | All four | All four |
|---|---|---|---|---|
| A node's loop runs (7 s off; the rest is the rig's launcher and the start) | 10.7 / 11.1 / 11.1 | 10.6 / 11.0 / 11.7 | 10.9 / 11.4 / 11.7 | 10.8 / 11.4 / 13.1 |
| It stores again | 13.0 / 13.3 / 13.7 | 12.8 / 13.4 / 13.7 | 12.2 / 13.3 / 13.8 | 12.2 / 12.8 / 15.6 |
| A replica has all nodes in use | 11.5 / 12.0 / 12.3 | 12.1 / 12.5 / 12.7 | 13.0 / 13.6 / 14.1 | 14.5 / 15.3 / 15.6 |
| A replica's last shed offload | 19 / 24 / 29 | 30 / 36 / 40 | 12 / 13 / 15 | 12 / 13 / 14 |
| A node stops *refilling* | 62 / over 69 | over 69 | 53 / 61 / 62 | 41 / 46 / 50 |
| The map is at rest | over 69 | over 69 | 61 | 46 |

**Why the last were last.** It was more work, and neither a slower machine nor the fault itself. The last offloads are shed by a few nodes that stay overloaded, since shedding keeps their queues short and so attracts new runs (K1213).
Last of all is the handover. Declaring the nodes dead after 7.6 s has moved ranges between healthy nodes, and that move gets only 0.4 MB/s of a full link (K1211).

## One node

Here the real node, executors and turns move blocks of 16 MB on one machine, but a receiving thread sleeps in place of copying. Five replicas of 8 ranks make operations of 16 blocks. Three runs, in turn, on 9 cores:

| A connection moves | Blocks carried a second, of 1,770 | The node's loop |
|---|---|---|
| 2.5 GB/s, which is assumed for a real network | 1,259-1,515 | Full |
| 4 GB/s, as on this VM's loopback | 1,413-1,696 | |
| With a prototype in which one request serves all ranks | All | 47-59% busy |

A large call is divided among the ranks, and a turn is limited to what one connection moves in 2.4 ms. At 2.5 GB/s the 128 slices of an operation take 102 requests.

With real bytes, on 12 cores, an operation costs these ms of CPU. This table is of release 0.11 (1fe38c64), one run a column.

| | 2 MiB | 64 KiB | 4 KiB |
|---|---|---|---|
| Eight schedulers, with the driver | 6.3 | 2.2 | 1.17 |
| The executor's loop | 7.5 | 1.3 | 0.77 |
| Its threads | 63.8 | 1.9 | 0 |
| Nodes' loops | 11.3 | 1.3 | 0.61 |
| Their threads | 40.5 | 1.2 | 0 |
| **All** | **129** | **7.8** | **2.55** |
| Python / kernel / copy / hash, % | 17/41/28/15 | 54/28/11/7 | 83/12/3/1 |
| Idle cores | 1.3 | 1.4 | 1.9 |
| Requests to nodes | 34 | 4.4 | 4.0 |
| Wake-ups | 188 | 18 | 4 |
| System calls | 3,000 | 230 | 66 |
| Valkey needs | 200 | 6.3 | 1.4 |
| **Roofline:** bare sockets need | 93 | 2.8 | 0.55 |
| The same, with the store on other cores | 138 | 3.9 | |
