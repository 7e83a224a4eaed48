# K5, in a fixed list: a node that was frozen with its clock served replaced writes

**Found by.** A review of this journal.

**How it showed.** In the simulation, a node woke up within its term, though another had served the address.
News of that other node did not help: counted back on a clock that had stood still, it seemed older than the last writes.

**Cause.** Terms and news rested on the node's own clock alone.

**Fix.** An executor tells a node its date before it uses a new link, and the node looks at its own date at each tick.
If a date is further ahead of the node's clock than any before, the difference counts as a pause. News that concerns
any block is moved forward by as much.

**Test.** `tests/faults/test_news_of_nodes.py`. It gives a real node such dates; no machine was frozen.

**Cost.** Behind a name or a proxy, plain keys start empty once if a clock is set forward by over 6 s, or when the first
executor calls whose clock is so far ahead.

**What is left.** A link that stayed open through the freeze tells no date, so it can be served until another is
dialled or the node's next dial finds another node. And a snapshot of a node at its own IP address: nobody else has a record of
the writes that it lacks, so to it and to a fresh reader the run equals one without them.
