# K11: late news of an address made a restarted node drop good blocks

**Found by.** The simulation, and an independent test of the store node on real processes.

**How it showed.** A rank was paused before it read a neighbour's reply, and 33 of 64 new blocks were dropped.

**Cause.** News travelled as an age, so it seemed newer by as long as it was held up. The correction by the link's age
was lost in the allowance for clock rates once a link was a minute old.

**Fix.** News now has a time on its receiver's clock. The executor reads that clock with a round trip just before, and
repeats one that took over 0.3 s. News that comes unasked is not dated at all: it only makes the executor dial again.

**Test.** `tests/store/test_node.py`, and `tests/faults/test_news_of_nodes.py` for a reply that is held up on an old link.

**Cost.** One more round trip for each new link in a fixed list, and one to each neighbour. Part of protocol 6.
