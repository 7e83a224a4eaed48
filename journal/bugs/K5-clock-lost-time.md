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

## A caller whose date was behind hid a snapshot

**Found by** an independent test of the store node, in three runs of three.

**How it showed.** After the restore, the first caller's date was 60 s behind, and was then corrected. The node served all 200 of its
replaced writes, to later callers too. So it did if that date stayed behind, and its caller only called again.

**Cause.** Any clock that the node had met before a suspicion ended it, even one that it had first met after the snapshot.

**Fix.** A clock shows only that no time was lost since the node first met it. So it dates the new lead back to then, and that lead is
still held against the earlier ones. A new machine whose date agrees with an old lead is as old as that lead.

**What failed.** Suspecting the keys whenever a known machine's own clock had gained 5 s, whatever its date. Clones of a virtual machine share
a boot id and not a clock, as the simulation's hosts do, and healthy reloads missed in all five batches of 50 seeds.

**Test.** `tests/faults/test_snapshots.py` puts a real node's files back. All four forms fail without the fix. The first script now gets 0 of 200.

**Cost.** If all dates step forward, and only a machine is left whose date was a second or more off when it first called, the plain keys
from before that call miss.

## What is left

In each row the node and its callers see the same bytes and times in both runs, and the second must hit. Each has a test in
`tests/known_bugs/test_store_node.py`.

| A snapshot | looks like |
|---|---|
| under 5 s old | the brief's pause of 3 s, of a machine with its clock; or a new caller whose date is as far ahead |
| whose clock is set forward | a pause or a restart, during which nobody wrote |
| whose caller was put back with it | no fault at all: both are in a state that they have been in before |
| read first by a caller whose date is behind by its age, give or take 5 s | no snapshot, and a date that is right, or under 5 s ahead |
| read first by a caller whose date is further behind | no snapshot, and a wrong date. The first caller with a right date ends this |

More state on the node cannot help, since the snapshot puts that back too. A count of writes that the writer remembers helps only if the
writer, or somebody that it told, calls before the reader does. In each row the writer may have ended, and a list may have one node.
Missing for every date that is behind would close only the last row, and one new machine with a wrong date could then empty a healthy store.

**How it ended.** [Blocks never change](../write-once.md). A node that is put back has right blocks, only fewer, and gets back the log.
