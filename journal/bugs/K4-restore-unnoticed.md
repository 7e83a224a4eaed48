# K4: a restored etcd went unnoticed, and replaced writes were served

Found by a review of the manual's stated limits.

**How it showed.** In two ways. A backup's only node returned, and its successor, which was up, saw
nothing amiss. Or etcd was swapped within a lease, and a member that had been paused through an
eviction vouched for the evicted node.

**Cause.** The successor knew only the era that it had begun itself, and took the older one for a
newer. And heirs took writes before the other members had heard of the eviction.

**Fix.** A map lists the eras that led to it, and a node remembers those as its own. Ranges that are
taken from a node without its knowledge stay closed until every member has saved that map, has been
silent for a lease, or a lease has passed. So whoever can vouch knows.

**Test.** `tests/membership/test_restores.py`, with the simulation's new stories `swap` and
`succession`, and a planted bug for each.

**Cost.** Each member writes its record once for each eviction. Heirs serve plain keys about one
round later, and up to 5 s later while another member has just fallen silent.

## With no node that knows

This page used to argue that nobody can know of the restore once the successors are down. That overlooked the ranks.

**Fix.** A rank never goes back to an earlier map. It names its latest in every question for the map, and also asks
the nodes of whatever earlier map etcd shows. A node checks that against a snapshot that it asked for afterwards,
and stops the store as it does for its own memory. The rank's note in its cache directory has that map too, so a
new process knows as much, and uses no plain key until the store has a later one.

**Test.** `tests/membership/test_history.py`. Without the fix a new rank got replaced writes, and a running one never
found the store again.

**Cost.** Up to 400 bytes in each question for the map, and a small file written at each change of the map.

[K202](K202-late-successor.md) is about a successor that is up, but late.

## With no node and no rank that knows

Take two runs. In one, all nodes and etcd stop and start again. In the other, etcd is copied once the nodes have
stopped, newcomers evict them and take writes, all of those go, and the copy is put back. The nodes, etcd and a new
rank are in the same state in both. That argument holds, so one of the two runs must miss, or must not happen.

| Option | Verdict |
|---|---|
| Believe no memory once every process of etcd has restarted | Every restart of a lone etcd, and every upgrade of a whole machine, would empty all plain keys |
| Look for signs of a restore, such as Raft's term | A copy of the files leaves none |
| Newcomers wait for some time, and memories count only after a shorter absence | Breaks both promises, each a little |
| **The second run cannot happen** | Chosen. It costs availability in a rare case, and never a block |

**Fix.** A roll call needs every member's memory. So it is enough that one member of any backup knows better, or can
never answer again. A map with closed ranges names the members that had open ones before, and a newcomer's ranges open
only once one of those has saved it, or is known to be gone for good. `membership/succession.py` has the rule.
A record's `applied` did not prove that, since registering sets it before the memory is saved.

**Test.** `tests/membership/test_succession.py`. Without the rule, the story `usurpers` serves replaced writes.

**Cost.** [K211](K211-successors-wait.md). The map lists its owners twice.

**What it rests on.** An operator's `--gone` is true, and no clone of a machine runs beside it. Newcomers that found a
store in an emptied etcd have founded another store, whose writes replace nothing in the first.
