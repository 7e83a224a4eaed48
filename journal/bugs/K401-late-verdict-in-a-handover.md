# K401: A write whose verdict was over 15 s late did not follow its range

**Found by.** The design of the handover. An independent test then lost stored blocks to it, together with [K402](K402-verdict-for-another-node.md).

**How it showed.** A rank reported `stored`, but a fault kept that verdict from the node for over 15 s, and the range moved meanwhile.
The node was then no longer listed as a holder, so the write's exact key missed. A drained node exited, and the block was lost.

**Cause.** Only writes with a verdict were handed over.

**Fix.** Two rules:

- Once its writer has been silent for 15 s, a complete write is *copied* to the owner, with its offload's tag and its position. It is in doubt
  there too. The giver keeps its own, so a verdict at either node publishes the write.
- If an offload's node leaves the map, the verdict is owed to all nodes.

**Considered.**

| Option | Why not |
|---|---|
| Wait for the verdict without bound | One dead replica would keep a drain from ever ending |
| Move the write, and delete it at the giver | A late verdict goes to the giver, which would have to remember where to pass it on |
| Keep the copy under the offload's own tag | The offload may still be writing at the taker. A record that a copy has made would confirm a hold on writes that the taker has dropped |
| Tell only the nodes that have lately joined, as before | A drain gives ranges to old members too |

**Cost.** The giver's copy takes room until its verdict comes, or a full node evicts it, which it does first. A rank that owes a verdict to a node
that leaves opens a link to every node.

**The last gap.** A drained node could still acknowledge a verdict between its last report and its exit. It published its own write and left, and
the copy stayed in doubt for good. Now a node remembers which offloads it has passed on in doubt, and answers their verdicts with MOVED and its map's version.
The executor then tells all nodes of that map, or of a later one. It does so again for each such answer, since a node that was told before
may have got its copy since. A restarted node says MOVED for every offload that it has restored in doubt.

| Option | Why not |
|---|---|
| The executor tells all nodes whenever its verdict is 15 s late | A machine that was frozen with its clocks does not know that it is late |
| A node that owns nothing answers every verdict with MOVED | Each offload asks a range's holders first, so all would call every node for as long as a drain lasts |
| The leaver stays until it has handed the write on again | It is out of the map by then, and may be stopped at any moment |

`tests/membership/test_late_verdicts.py` has that case.

**Test.** `test_a_write_whose_verdict_never_comes_stays_readable_for_its_exact_key_alone` and those after it in `tests/store/test_shelf.py`.
The story `lost_verdict` has a planted bug for it.
