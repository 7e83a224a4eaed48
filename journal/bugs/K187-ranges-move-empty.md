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
- A salt hid a block's range, so givers tried every salt, and offered blocks that nobody could ask for. An independent test
  saw those multiply and evict 13% of a half-full node's blocks. New nodes now have salts that leave the range visible,
  and drop what they have handed over. Older releases cannot name those blocks, so a node that one has served starts empty.
- The same test saw a newcomer behind a firewall wait 14 s for each giver and step in turn, and hold up its own drain for
  255 s. It now gives up on all givers once none has answered for 14 s.

**Test.** `tests/membership/test_handover.py` has real nodes, the stories `planned` and `handovers`, and a planted bug
for each rule. `tests/store/test_shelf.py` copies between real indexes, with a kill at every change of the ledger.

**Cost.** Two messages. A drain lasts as long as its copies, which pass through Python 256 KiB at a time, with as much
rest. A node whose blocks date from release 0.5 or earlier keeps its salts, and so still offers blocks that nobody
can ask for: in a drain, up to its share of the ranges times as many. After a change from 12
nodes to 13, a match asks 2.15 homes of a run in place of 2.13.

**What is left.**

- A block misses until its copy has come, and keys that were matched before the move stay refused. To hit at once, the
  taker would have to pass reads on to the giver, or the copies would have to precede the move.
- If a store grows so much that writers try fewer candidates for a second home, walks no longer ask the deeper ones
  once those have moved. That is 0.3% of second homes from 4 nodes to 5, and 14% from 2 to 12. To ask them would cost
  every store that began small up to six walks a run, for ever.
- A leaver that is restarted is evicted after about 8 s, since a drain is also how an operator ends the wait for a
  stopped node.
- A taker that loses 262,144 blocks while it copies, or restarts, takes no more copies.

The first three have tests that are marked as expected to fail, in `tests/membership/test_handover.py` and
`tests/client/test_whole_prefix.py`.
