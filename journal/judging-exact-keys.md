# Judging blocks that never change

## The problem

The simulation raced replicas on one to eight keys, and three offloads in four replaced what was there. Its main check put each
key's writes in order, and failed a hit of a replaced one. Once every offload is `if_absent`, that load is one write a key and then
hits for ever. Every check passes, and none can fail. The models described replacing writes and tenures, which are gone.

## Making two writes of one key happen

| Source | What it gives |
|---|---|
| Shared keys that give way to fresh ones after a few offloads, and rivals that offload them at the same moment | Races for an absent block, but nearly always one winner |
| Eviction, an empty restart, a backup that is put back, an address that leads away and back | A second write after the first is lost. The first one's exact key must then miss |
| `two_writes`: a verdict is cut off for 12 to 18 s | Both writes on one node at once: 422 such blocks in 40 seeds |
| `written_between_reads` | Two ranks of one reload read different writes |

Wrong guesses:

- **That putting a node back would be enough.** Eight seeds aimed at it stored no block twice, since traffic had ended before the node was
  trusted again. Every run now ends by storing some lost blocks again, and reloading their old exact keys.
- **That a tiny node with late ranks would mix two writes.** With the ranks' comparison of stamps taken out, 18 seeds found nothing. The
  scene is now set step by step, and the sixth seed finds it.

## The checks

The checks do not derive a write's stamp. They learn it from the first completion that shows both, by a `stored` verdict or by a hit's bytes. From then on
the stamp must give that write, and the write must keep that stamp. So a copy with a new stamp fails too.

Three excuses for a miss went: a later write in doubt, a later write that was damaged, and a later write without a verdict. An exact key
also lost the excuse that its own verdict had not come. New ones name a write or a span of time: the write was revoked, its node was put back to
before it, or its address led elsewhere while the reader asked. Any other key may also miss if a stand-in or a backup swallowed the verdict.

The first 400 seeds found one bug. An overtaken offload that ended as `hit` named no write, so its exact key was not exact.

## What the handover model found

It was written beside the code, and each of these changed the design.

| Rule that seemed enough | What goes wrong | Rule now |
|---|---|---|
| Delete once the owner has confirmed | Two nodes with different maps each take the other for the owner. Both confirm, and both delete | Giver and taker have one map, from the question to the deletion |
| A holder leaves the list when it reports that it is empty | The report is late, and the range has come and gone again | A report names its map, which the node has saved |
| Ask the holders, oldest first | The range returns, and a node that lags moves the block backwards past the reader | A read that met a lagging node is repeated |
| Repeat it once | The map changes again during the repeat | Once for each route |

Two misses remain, and both end when the nodes have the latest map. A node may be several maps behind. Or a writer's map may be so old that the range
has left its node and come back, so that it writes past the owner in between. Closing them would need every request to carry its map, and a node to refuse
any other than its own. Then one lagging node would stop a range.
