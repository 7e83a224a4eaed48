# Each turn is judged by its own path

## The problem

A node shrinks its window when turns take longer than 10 ms plus six times its least round trip. That was the least to any peer, so one copy between two nodes set it for all.
Every turn of a replica 20 ms away then counted as a queue. The window fell to one or two turns, and the node took its idle link for full ([K965](bugs/K965-one-round-trip-for-all-paths.md)).

## The rule

A turn has a *detour*: the least round trip to its own machine, less the least to any peer. The detour is left out wherever the node looks for a queue, a late rank or a slow connection.
The window covers the mean detour of the latest turns, so it follows whoever uses the link.

## Where the round trip comes from

A round trip that is taken too high widens the window, and then every question waits in a longer queue. So the estimate must not grow with load.

| Source | |
|---|---|
| The node's echoes, for each peer | Not built. An echo is sent only on an empty link, so a busy node has few for each peer, and each includes the peer's wait for a core |
| The kernel's `tcpi_min_rtt`, for each connection | Not built. A stripe that opens on a full link may have met only queues |
| **The same, as the least of all connections to one machine** | Chosen. Where all paths are alike it is below any echo, so the detour is 0 and nothing changes |

At first a machine was timed only when it asked for a turn. On a loaded store with equal paths, 226 of 157,000 turns then had a false detour, of up to 42 ms. It is now also timed when a link opens, which hardly changed that count. Whose turns those are was not traced. Links between nodes, which first open under load, are the likeliest.

## Figures

Eight nodes on links of 200 Mbit/s that are a fifth full, four replicas of two ranks, and blocks of 16 KiB. All are real processes on four cores of a shared machine, behind a delay line. Each cell is one run of 15 s.

| Round trip | Hit on time, before | After | Stored, before | After | Median offload, before | After |
|---|---|---|---|---|---|---|
| 2 ms, plus 0 to 20 | 73% | 89% | 100% | 100% | 418 ms | 169 ms |
| 20 ms | 49%, with the cores full | 90% | 100% | 100% | 513 ms | 173 ms |
| 80 ms | 2% | 24% | 42% | 100% | 400 ms | 579 ms |

With two nodes of 100 Mbit/s, and one replica of four 20 ms away, that replica stored 100% in place of 86%, and its median reload took 109 ms in place of 582.
The near ones had 67% of their hits on time in place of 73%, since the far one now gets its share of the links.

### Where all paths are alike

With no detour the arithmetic is the old one. In the simulation, 300 calls on a link that was 88% full ended at the very same times with and without the change.

On real processes a few turns still get a false detour. The runs below shared their four cores with other work, so the shares of hits vary more than the two versions differ.

| Rig | Turns with a detour | Hit on time, before | After |
|---|---|---|---|
| Two nodes of 100 Mbit/s; five runs each, on three seeds | 2 of 27,400, up to 2 ms | 81, 80, 83, 67, 68% | 83, 69, 78, 63, 71% |
| 24 nodes of 100 Mbit/s, 83% full; two runs each | 213 of 114,600, up to 43 ms | 92, 85% | 94, 84% |
| `small-rig` | 13 of 73,200, up to 4 ms | 99, 63% | 87, 96, 44% |
| `replica-links`; one run each | 0 of 46,400 | 48% | 60% |

The last three need more cores than they had, so only their counts of turns mean much. They should be timed again on a quiet machine.

## What it does not do

- At 80 ms most hits are still late, because a match and a reload need three round trips.
- Behind a proxy that ends the TCP connection, the kernel sees only the way to the proxy. Such a peer is judged as before.
- A path that becomes longer while its connections stay open is learned only as the kernel forgets its least time, after 5 minutes by default.
- Jitter counts only through the six times the least round trip that a turn may take.
