# K6, in a fixed list: a node that had lost its files took a retired generation again

**Found by.** An independent test of the store node.

**How it showed.** After a reboot, a straggler stored blocks of a retired generation there, and they hit.

**Cause.** Each node's own files were the only record.

**Fix.** An executor gathers the retirements of every node that it dials, and of that node's neighbours, and gives a node
those that it lacks. Equal lists are told by their sum, so they cost no bytes.

**Test.** `tests/faults/test_news_of_nodes.py`.

**Cost.** One emptied node no longer takes a retirement back, and a node that is in two lists passes its retirements to both.

**What is left.** All nodes in an executor's reach have lost their files, and it has met no other since the retirement.
That equals a new store, which must take the generation.
