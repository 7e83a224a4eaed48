# Small blocks stay together

## The problem

A [segment](segments.md) costs about 1,600 bytes, and the index has about 7% of the capacity. So a segment of under about 24 KiB takes more than its share, and a node of such segments evicts before it is full.
Moves and reloads cut segments and nothing joined them, so blocks that had fitted were evicted ([K1184](bugs/K1184-join-evicts-small-blocks.md)).

## Options

| Option | Outcome |
|---|---|
| Let a move exceed the index's limit | Not built. With blocks of 4 KiB the node could take 40% more memory, and be killed |
| When the index is full, sweep for segments to join | Not built. It is too late by then, and a node that is rightly full would sweep without end |
| List a taker's pieces under a run named after their offload | Not built. Small blocks of a chain would lose their order of eviction |
| Join only at the taker | Built first. Expiring pieces differ in their ends, so 425 of 3,328 blocks were still lost, against 858 before |
| **Make no small piece, and join those that cannot be helped** | Chosen |

- A giver moves the blocks that it drops to the segment's end, and cuts once.
- It sends one piece for all that a parcel takes from one segment.
- A reload cuts only at multiples of the least number of blocks that pays for a segment. For real blocks that is 1.
- Pieces of one offload still come apart from different givers, and from the ledger, which splits a record at each gap. A table names the last small piece of each offload, and the next joins it.

The ledger's format is as it was. For a copy it now grows before it evicts.
