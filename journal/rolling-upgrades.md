# Neighbouring releases work together

**The problem.** Each release changed the number in the hello, and a link with another number was refused. During a roll, the old replicas' hits fell to 0.

## Where the versions go

| Option | Why not, or why |
|---|---|
| A range of versions in `Hello` | The proofs cover the hello as each side *re-encodes* it. A 0.9 listener drops an appended field, so the two sides sign different bytes |
| Dial again with the older number after a refusal | The refusal is not signed, so whoever is on the path could force the older one |
| **A level in each greeting** | Greetings are opaque bytes under the proof, and 0.9 ignores fields that are appended to them. It costs no round trip |

## Ignoring a field is not always safe

0.9 was made to ignore what it does not know. That is right for a hint, and wrong for a tenant or an expiry: an old node would store the write, answer `stored`,
and then never erase or expire it. So `Terms.least_level` says what a write needs, and the one place that sends batches turns it away from a node that lacks that.
Retention needs no level, since a node may always refuse it, and an old node's silence reads as a refusal.

## When a format begins

A node could begin format 8 with its first write that has terms. Then one request, from one upgraded replica, would end the operator's way back.
So the level *in force* rises only by an entry in the store's log. That needed no new path: the log already reaches nodes that are away, and 0.9 passes on unknown entries.
A new store must not need the command. In etcd, the first map names its level. A listed node has no store to ask, so a new directory begins at the highest level.
Such a node cannot go back with its blocks, but it had none from before.

## Figures

`python -m benchmarks.upgrade`, one run each, with all processes on 3 cores of a busy machine. One replica of each release serves chats of 4 to 32 blocks.
Each cell is the hit ratio during the roll over that in the 15 s before, for the old replica and the new one. No block was wrong or lost in any.

| | 5 s between restarts | No gap |
|---|---|---|
| 24 nodes in etcd | 1.00; 0.995 | 0.91; 0.93 |
| 8 nodes in etcd | 0.99; 0.99 | 0.82; 0.89 |
| 8 nodes in a list | 0.99; 0.99 | |

With no gap, one node is always down and another is still on its ramp, so eight nodes cannot give 90%. Longer chats lie on four nodes, and would lose more.
