# K68: Reloads with `deadline_s` collapse on a full link

**Found by** an independent test of the core.

**How it showed.** At twice a node's link, hits fell to a few per cent of it, and the node was taken for sick.

**Cause.** Both sides forgot an abandoned reload while its slices were still on the link. So the rank went on asking
for slices without turns, the node went on granting turns, and nobody saw a queue or shed anything.

**Fix.** What is sent stays counted until it has arrived. A rank counts abandoned slices, in both directions, until a
later request is answered. A node stops granting turns to a withdrawn reload, but keeps those that it
has granted in flight. Small reloads are withdrawn too, unless little is open on the link.

A ping after each abandoned transfer was tried first. It raised a flapping node's load to 1.5 times the usual.

**Test.** `tests/simulated/test_ended_work.py`.

**Cost.** The transfer after an abandoned one may need a turn. The wire is unchanged.
