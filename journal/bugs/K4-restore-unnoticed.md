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

**What is left.** If every member of the backup missed all that followed, and no node that knows is
up when they return, then all that they can see is a true earlier state. That equals an outage of
etcd, after which they must serve. They stop as soon as a node that knows appears.
