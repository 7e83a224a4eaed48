# K401: A write whose verdict is over 15 s late does not follow its range

**Open.** Found while the handover was designed.

**How it shows.** A rank reports `stored`, but a fault keeps that verdict from the node for over 15 s, and the range moves meanwhile.
The node is then no longer listed as a holder, so the write's exact key misses. If the verdict comes later, the block is handed over then.
A drained node has exited by then, and the block is lost.

**Cause.** Only writes with a verdict are handed over, and a node stops waiting for one whose writer has been silent for 15 s.

**Considered.** Waiting without bound would let one dead replica keep a drain from ever ending. Handing the write over as in doubt would
fix it. That needs the index to read and adopt such writes with their offload's tag, and the verdict to follow them. It has not been tried.

**Test.** `test_a_write_whose_verdict_never_comes_stays_readable_for_its_exact_key` in `tests/store/test_shelf.py`, expected to fail.
