# K2: two nodes served one listed address

**Found by.** A review of this journal, and an independent test of the checkers.

**How it showed.** In 8 of 3,000 simulated runs the address returned to A for a moment, between two of B's dials.
Both then served it.

**Cause.** One dial renewed a term. So did a dial that found nobody, for 10 s, even if a firewall turned away only
the node's own.

**Fix.** Dials count only once they have found the same for over 0.8 s, which is the longest gap that a newcomer
overlooks. A return that is long enough to renew A's term is thus long enough to begin B's wait again. Dials that
find nobody count for nothing, now that a term outlasts a break of 10 s ([K13](K13-pause-behind-a-name.md)).

An executor told a node's neighbours of it only once. One that was away then, or restarted later, never warned a link that stayed
open to the other node. The executor now reports again on each new link to a neighbour.

**Test.** `tests/membership/test_simulated_moves.py`, with a new fault that aims such a return at the end of a cut.
Before, 37 of 100 seeds had two owners; now 0 of 1,500 have. The rule that a silent dial counts only if later ones
connect has gone, with its planted bug: a streak of 0.8 s implies it. The simulation also has a firewall that turns away
only one node's dials. `tests/faults/test_address_moves.py` has the neighbour that was away.

**Cost.** A node that never runs for 0.8 s on end loses its term after 10.8 s. Up to two more reports on each new link.

**What is left.** An address that leads different callers to different places. Let it lead A and one replica to A, and
B and another replica to B, with no other node in reach. Each pair sees exactly a healthy store of one node, in which
it must hit. No message passes between the pairs, so no rule can make one of them miss. That holds for a node's own IP
address too. Where a neighbour of the list is in reach of both, it tells them ([address-moves.md](../address-moves.md)).
A lease from a majority of the list would close this for longer lists. But a node must serve while all the others are down
(promise 7), and then it is again alone with its callers. The neighbours' word also comes a moment after the write.

Checked again for a design that makes the two runs differ. Pinning the node's id in the list would, but then a replaced node changes the list,
which empties the store; a map in etcd is the form of that which works. `tests/known_bugs/test_store_node.py` has the two pairs.

**How it ended.** [Blocks never change](../write-once.md). An exact key gives its own write at any node, and other keys may give any `stored` one.
