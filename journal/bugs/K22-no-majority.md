# K22: without a majority, a rank waits without bound or ends `undecided`

**Open for replicas of several machines or containers.** Found by a review of the manual, and shown on real ranks by an independent test.

Argument: a rank votes yes and is cut off. In one run its peers store the block, report it and
die. In the other they fail it, and die. The rank sees the same in both, so either verdict is wrong in one of them.

The argument was checked against these designs.

| Design | |
|---|---|
| Ask the nodes what became of the write | It would settle some offloads. But the peers may report before a node has the verdict, the rank may be cut off from the nodes too, and a read leaves no trace there |
| Report only once all ranks hold the verdict | One dead rank would then keep all the others waiting, against promise 3 |
| Hand the call back as `undecided` after a fixed time | It bounds the wait. But a cut that outlasts the time then has ranks report different outcomes, where today they agree once it heals. Promise 3 forbids just that |
| Take a refused dial as proof of death | A firewall refuses too |

So the choice is between a wait and a different outcome, and the wait is the safe one. It holds only the call's slots, in a
replica that has lost half of its ranks and computes nothing. Each wait that a caller makes has a bound of its own:
`result(timeout_s)`, `switch_generation(timeout_s)`, and `close()`, which hands the call back.

A third part, a private generation that waited after a restart, is gone: [several ranks must name their weights](../exact-keys.md#names-for-weights).

**Since 0.9** the ranks of a machine [share one executor](../one-process.md), and its verdicts lie in memory that they all hold. On one machine
no call waits for a majority or ends `undecided` any more. Between machines, executors that die no longer count as lost, since their
successors have their log and promises. What is left needs the ranks themselves to be gone or cut off.

**Test.** `tests/faults/test_shared_verdicts.py`, `tests/executor/test_recovery.py` and `tests/agreement/test_weights.py` have what is mended. `tests/known_bugs/test_lost_ranks.py` has both parts, expected to fail.
