# K187: A planned join or drain loses the blocks of the ranges that move

**Found by** a review of the places where the manual promises less than the contract, which names only an eviction
and a lost machine as causes of a miss.

**How it showed.** When a third node joined two, a third of the stored blocks missed, with no fault.

**Cause.** Blocks never moved between nodes. A range that changes owner gets a new salt and started empty, which is
what keeps its earlier owner's writes from ever being served again.

**Fix.** The map lists each step's moves. The range opens as before, and its taker fetches the blocks from its giver
meanwhile, with their stamps, checksums and fork points. A leaver stays until its takers have finished.
`membership/handover.py` has the rules that keep a copy from being a replaced write.

| Option | Verdict |
|---|---|
| Keep the range closed until its blocks have come | No race, but offloads would fail for minutes |
| Refuse the copy of any block that the taker was sent | A rival write that fails would lose the stored one |
| **Refuse the copy of a block that the taker holds, or has lost** | Chosen. It notes losses only while it copies |

These went wrong on the way:

- A leaver behind a short break was evicted early, since it used to have nothing worth waiting for. That lost blocks
  in 8 of 60 seeds.
- At first each step waited for the last one's copies. On starved cores a node that was back from an eviction then got
  no write within 10 s. Now a step waits only if it would move those ranges on, and never when such a node needs it.
- A walk did not ask a run's earlier second home once its range had moved, since that used to be empty.
- A withdrawal could be acknowledged by a giver that had let go. It now follows the range.

**Test.** `tests/membership/test_handover.py` has real nodes, the stories `planned` and `handovers`, and a planted bug
for each rule. `tests/store/test_shelf.py` copies between real indexes, with a kill at every change of the ledger.

**Cost.** Two messages. A drain lasts as long as its copies, which pass through Python 256 KiB at a time, with as much
rest. After a change from 12
nodes to 13, a match asks 2.15 homes of a run in place of 2.13.

**What is left.** A block misses until its copy has come, and keys that were matched before the move stay refused. To hit
at once, the taker would have to pass reads on to the giver, or the copies would have to precede the move. That has a test
in `tests/membership/test_handover.py`, marked as expected to fail. A taker that restarts
takes no more copies. An independent test found [K321](K321-copies-that-nobody-can-ask-for.md),
[K322](K322-drain-waits-for-hopeless-copies.md), [K323](K323-deep-homes-after-growth.md) and
[K324](K324-leaver-restarts.md).

The keys that stay refused have a test in `tests/membership/test_open_bugs.py`, expected to fail.

**How it ended.** Names carry no salt, the giver pushes until the owner confirms, and ranks ask earlier holders first: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_no_offload_fails_and_no_block_misses_while_nodes_join_and_drain` in `tests/membership/test_handover.py`.
