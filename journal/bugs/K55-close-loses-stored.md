# K55: `close()` loses a block that was reported `stored`

**Found by** independent tests of the core and of the store node.

**How it showed.** A replica closed right after `stored`, while its link was busy or the node was paused for 2 s.
Others then missed the block, and the write before it was gone too.

**Cause.** A closing executor gave its verdicts 0.4 s, and none at all to a node that it could not reach.

**Fix.** The executor says in shared memory whether it owes a verdict that is under 11.5 s old, and `close()`
waits while it does. That outlasts the 10 s for which promise 2 lets a link be broken. An executor that is
killed meanwhile is replaced as usual. A sick node is probed by one rank only, which may have closed already, so a
rank that owes a verdict and has no running epoch now probes by itself.

**Test.** `tests/simulated/test_verdict_delivery.py`. The simulation no longer excuses a loss because the writer
closed during a short fault.

**Cost.** `close()` could take 11.5 s longer if a node had just gone away. [K181](K181-verdict-dies-with-its-replica.md)
has since moved that wait to a process of its own.
