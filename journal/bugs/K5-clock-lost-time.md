# K5: a machine that was frozen with its clock, or put back from a snapshot, served replaced writes

**Found by** reviews of the manual's stated limits and of this journal.

**How it showed.** A node woke up within its lease or its term, though another had taken over. News of that other node did not help:
counted back on a clock that had stood still, it seemed older than the last writes. After a snapshot, a node simply had the old writes.

**Cause.** Leases, terms and news rested on the node's own clock alone.

**Fix.** A rank dates each request for plain keys, so a link that stayed open tells the date too.

- A lease must last by that date as well. The node notes how far ahead the furthest clock is, and believes that only from its next lease.
- A date that is further ahead than any before counts as a pause of a term. News that concerns any block is moved forward by as much.
- This page used to argue that a snapshot is a true earlier state to the node and its readers. But their dates differ: its clock has lost
  the snapshot's age. So after a jump of 5 s, earlier plain keys go when they are asked for.
- One wrong clock must not empty a store. So that stops once any caller's date is seen to run as before.
- A node with a directory keeps all this in `/dev/shm`, since a snapshot is often taken while it is stopped.

**Not built: a lease on the rank's map.** The node that confirms a map may do so a moment before it evicts another,
so heirs would have to wait one more lease, and a dead node's share would take over 10 s.

**Test.** `tests/faults/test_snapshots.py` and `tests/membership/test_frozen_clocks.py`, on real nodes whose clocks lose time, and
the story `freezes`. `tests/faults/test_news_of_nodes.py` gives a node such dates. No machine was frozen.

**Cost.** Eight more bytes in a request for plain keys. A freeze of 5 s, or a step of all dates by as much, loses the plain keys. A rank
whose date is 5 s ahead of all before loses those that are asked for until a second later, or all that it asks for if it is alone. With
etcd its own fail for one round. Behind a name, a lead of over 10 s ends the term.

**What is left.** A snapshot that is under 5 s old: a caller's clock that is as far ahead gives the same dates, and must lose nothing. A
hypervisor that sets the clock forward: that equals a pause. A caller that was put back too, or whose date is behind by about the time
lost. And once a clock was far ahead, a shorter loss goes unseen. A count of writes that each rank remembers would help only while that
rank lives, and reads first.
