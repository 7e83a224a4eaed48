# K39: A recovering node gets more than its share

**Partly fixed.** One cause is gone. Whether it is that of the recorded 1.9 times is not known.

**Found by** the project's own notes, and by the simulated flapping node, which got 1.44 times its usual messages.

**Cause.** A node that was paused in the middle of a frame took the delay for a queue on its link. Every transfer then
needed a turn, which costs two more messages, just when the node had a backlog.

**Fix.** A frame during which the node itself was paused says nothing of the link. That run now peaks at 1.03.

**Test.** `tests/simulated/test_load.py`, the flapping node.

**Cost.** None.

**Still open.** With 24 replicas, the next two seeds peak at 1.18 and 1.13, against a limit of 1.1. Release 0.3 had 1.14 and 1.76.

Since every rank sends the verdict (K10), a node gets eight where it got one. The simulated node's capacity, 1.3
times its usual load, counts them. With the capacity that it had before, the peak is 1.66 times its share; that
run stays as a test that is expected to fail.
