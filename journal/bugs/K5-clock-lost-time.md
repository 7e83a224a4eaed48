# K5: a machine that was frozen with its clock, or put back from a snapshot, served replaced writes

**Found by** reviews of the manual's stated limits and of this journal.

**How it showed.** A node woke up within its lease or its term, though another had taken over. News of that other node did not help:
counted back on a clock that had stood still, it seemed older than the last writes. After a snapshot, a node simply had the old writes.

**Cause.** Leases, terms and news rested on the node's own clock alone.

**Fix.** A rank dates each request for plain keys, so a link that stayed open tells the date too.

- A lease must last by that date as well. The node notes how far ahead the furthest clock is, and believes that only from its next lease.
- A date that is further ahead than any before counts as a pause of a term. News that concerns any block is moved forward by as much.
- This page used to argue that a snapshot is a true earlier state to the node and its readers. But their dates differ: its clock has lost
  the snapshot's age. So after a jump of 5 s, earlier plain keys miss, and no handover gives them away.
- One wrong clock must not empty a store. So that ends once a fresh date shows that an earlier caller's lead is still there.
- A node with a directory keeps all this in `/dev/shm`, since a snapshot is often taken while it is stopped.

**What failed.** The first form kept one greatest lead, dropped what it suspected, and believed any date. An independent test showed that a clock
which was once ahead then masked a snapshot, or made the next wrong clock cost all plain keys, and that a request held up by a pause ended a true
suspicion. The node now keeps each lead, only hides the keys, and asks for a date by an echo.

**Not built: a lease on the rank's map.** The node that confirms a map may do so a moment before it evicts another,
so heirs would have to wait one more lease, and a dead node's share would take over 10 s.

**Test.** `tests/faults/test_snapshots.py` and `tests/membership/test_frozen_clocks.py`, on real nodes whose clocks lose time, and
the story `freezes`. `tests/faults/test_news_of_nodes.py` gives a node such dates. No machine was frozen.

**Cost.** Eight more bytes in a request for plain keys, and in an echo. [K240](K240-step-of-all-clocks.md). A new caller whose date is 5 s ahead
makes earlier plain keys miss for a round trip, or until another calls. With etcd its own fail for one round. Behind a name, a lead of over 10 s ends the term.

**What is left.** A snapshot that is under 5 s old: a caller's clock that is as far ahead gives the same dates, and must lose nothing. A
hypervisor that sets the clock forward: that equals a pause. A caller that was put back too, or a clock that is wrong by about the time
lost. A count of writes that each rank remembers would help only while that rank lives, and reads first.

An independent test showed one more form, in three runs of three. After the restore, the first caller's date is 60 s
behind and is then corrected. Its machine vouches for the new date, so the node suspects nothing, and serves all its
replaced writes. That form has no test of its own.
