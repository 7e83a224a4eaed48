# K280: blocks were withdrawn although every rank repeated, if the ranks then closed

**Found by** an independent test of the client. It takes the misuse of [K1](K1-reused-name.md), and cost a miss.

**How it showed.** All ranks repeated a stored offload within 20 ms and closed, or one's executor had just been killed. The block was gone.

**Cause.** The question whether all ranks had repeated was an agreed operation. That needs a running epoch, which a close or a death ends.

**Fix.** It needs no agreement, since any one rank may withdraw. Each rank now asks its peers directly, again on each new link, and a peer
answers from the count in its shared memory. A rank that closes or switches waits out the second. A first form left as soon as it had answered, and the
simulation lost that answer with the link, so it now stays for 0.3 s more.

The blocks still go if a rank dies, or an executor does between reading the repeat and hearing the answers. Nobody is then left who knows that all repeated.

**Test.** `tests/simulated/test_withdrawals.py`.

**Cost.** A `close()` just after a repeat that its peers do not make takes up to 1 s, and the withdrawal comes then and not at once.
After one that all make, it takes 0.3 s.
