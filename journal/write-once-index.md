# A node's index, once blocks never change

## The problem

The index let a later write replace an earlier one. So a complete write hid the block until its verdict came, and took the earlier
write with it if none ever did. That lost a `stored` write to a rival (K7), and a whole block to a lost verdict (K181). An exact key
must give its own write for as long as the node has room.

## Two writes of one block

They are rare: a writer that is silent for 7 s is overtaken, or a node returns with blocks that were written again while it was away.

| Option | Why, or why not |
|---|---|
| Key the table by id and stamp | A match has no stamps, and needs a second table for every block |
| Rename the earlier write to `id[:8] + (id[8:] ^ stamp)` | The ledger's record would have to be rewritten, safely against a kill, and a handover could not tell a true id from such a name |
| **The ledger keeps true ids. A small table in memory lists the earlier writes** | No format changes. A restart sorts them out again by the same rule, since it meets both records |

The rule is that the write which began later is the one for plain keys. The order of verdicts would be wrong, since the overtaken writer's
comes last, and the ledger does not keep it.

**A wrong guess.** At first an earlier write stayed reachable only by its stamp, even after the later one had gone. But then a withdrawal of the rival's
write makes a `stored` block miss. Now the earlier write takes its place when it is next asked for.

**What the simulation found.** A write that is held back behind a rival, and then ends as `hit`, was answered with no stamp. Nothing had needed that stamp before.

## Writes in doubt

Serving one to its exact key needs no look at the log at that moment. A new entry ends the writes in doubt that it names, and a revoked write never
becomes complete. The one new hazard was their space: it was freed directly, since nobody could be reading it. It now goes through the same loans as
published blocks.

A hot copy has its original's stamp, so a restarted node cannot work out its position in its offload, which the verdict needs. The ledger could have saved
positions. But the original still serves, so a copy in doubt is dropped at a restart instead.

## Which logs are in force

| Option | Why, or why not |
|---|---|
| Each link obeys only its own store's log | A list is a new store whenever it is spelled differently. `retire` with host names would succeed, while ranks that list IP addresses went on storing and hitting that generation |
| **A listed node obeys all its logs, and passes on only the link's** | Never wrong, and loses nothing that it called `stored`. A spare from another store refuses that store's retired names until it is emptied, as it did before |

A node in a map has one store, and obeys only that log.

A withdrawal names stamps and not ids, so it starts the same background sweep as a retirement. Reads check the log while a sweep lasts. A segment's stamps
are checked as one range, so a node that has ever seen a withdrawal does not loop over blocks.

## Cost

CPU time of the index alone, for 3,000 offloads of 64 blocks through a full node, three runs each, alternately, on a busy machine:

| | Before | Now |
|---|---|---|
| Claim, stage and publish | 202-237 µs | 193-220 µs |
| Find all 64, now with their stamps checked | 4.9-6.0 µs | 6.2-7.1 µs |
