# K19: On starved cores, blocks fail as `node_unhealthy`, and far less is stored

**Found by** the project's own notes, and shown on real processes by an independent test of the core.

**How it showed.** Four nodes and 48 ranks shared two cores. All nodes were taken for sick, and 85,757 blocks failed as `node_unhealthy`.

**Cause.** There were three.

- A node's loop reads every link before it answers on any. With a thirtieth of a core, such a round took up to 5 s, and all that time the node was silent.
- Only matches and offloads were turned away at the submit. Reloads of plain keys alone then kept the cores full, with 99% of offloads refused.
- A starved rank is slow to count a node's silence, but its operations ran out of time first, and blamed the node.

**Fix.**

- A node whose round has lasted 0.3 s sends `Busy` on its executors' links, with the answers that it has so far. That ends a silence, but is no progress.
- Every call that does not follow a match is a new request, and may be turned away.
- An operation that runs out of time at a busy node ends as `overloaded`.
- One on a starved rank gets as much more time as the count of its nodes' silence does. Ending it as `overloaded` was tried first, but that fails
  its blocks on the healthy nodes too.

Single runs of 30 s on a busy machine. The same rig stores about 3,200 blocks when it is offered a fortieth of the load.

| | Stored | `node_unhealthy` | Nodes taken for sick |
|---|---|---|---|
| Before | 698 | 85,757 | 4 |
| `Busy` and the reason (a run of 15 s) | 84 | 0 | 0 |
| And at most two requests of a kind in flight to a busy node | 396-444 | 0-24 | 0 |
| And reloads turned away too | 3,504 | 0 | 0 |
| That, without the limit of two (kept) | 4,188 | 0 | 0 |
| As it ships, in two runs while the machine was less busy | 14,688-15,108 | 0 | 0 |

**Test.** `tests/faults/test_busy_node.py`, `tests/client/test_shedding.py` and `tests/simulated/test_starved.py`. A simulated round takes
no time, so only the first shows `Busy`.

**Cost.** One message, in protocol 6, and one look at the clock for each request. Under overload, a reload of plain keys can be refused
although its lookup was let in.
