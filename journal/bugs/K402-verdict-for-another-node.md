# K402: After a swap of addresses, the wrong node acknowledged a verdict

**Found by.** An independent test, in which 16 stored blocks were lost.

**How it showed.** Two nodes were killed between an offload's slices and its verdict, and returned 3 s later at each other's address.
The write stayed in doubt, so only its exact key read it. A later handover lost it ([K401](K401-late-verdict-in-a-handover.md)).

**Cause.** A verdict was owed to an address, and any node acknowledges any verdict.

**Fix.** A node's greeting names its volume. If another one answers at an address, every verdict that is or will be owed there for an open
offload is owed to all nodes, and to those that come later. The map could not tell the rank in time: a node serves at its new address before the map names it.

**The last gap.** An executor's successor, or a courier, does not know which node had an address before. So it gives every `stored` that it has
inherited to all nodes. Saving the volumes beside each offload would spare those calls, but would cost a write to shared memory for each node of each offload.

A swap *during* that round could still have one node answer for two addresses. So a node that answers at another address than last time
counts as a replacement too, and the round begins again.

**Test.** The story `swap`, with its planted bug, and `tests/membership/test_late_verdicts.py`.

**One more, found by reading.** If the second node came back late, it had been evicted, and all nodes of the map had acknowledged the verdict. Only the running executor
still knew it. Such a verdict now stays in the table for 10 minutes, and a courier waits for as long while the map has an evicted node.
