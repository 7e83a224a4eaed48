# K15, K173: Valkey loses its blocks at a reshard, a reset, or an order that moves nothing

**Found by** the project's own notes, and by independent tests of Valkey as the store.

**How it showed.** Moving one hash slot lost 1,000 of 1,000 blocks. So did `CONFIG RESETSTAT`. A rejected
`ADDSLOTS` or a new epoch emptied a server (K173).

**Cause.** A slot might have been away and written elsewhere between two calls of the library. Nothing said which,
so any sign of a move ended the server's one era.

**Fix.** A slot can no longer be written elsewhere without its holder's knowing, since the holder must yield it
(see [K3](K3-valkey-serves-a-replaced-write.md)). So no such sign ends the era. Each slot has a label, which goes to
the next holder. As in 0.2, a slot's keys get a new label before a write if any may have been copied; a reset of the
counts is taken for a copy. Unlike 0.2, no clocks are compared and nobody vouches for the past.

A verdict that comes while its slot is leaving waits in the library, and goes along with the label. One that comes
after the handover is forwarded by the executor. A write's withdrawal goes the same ways, and outdates copies as a write does.

Counting only the orders that succeed was not needed, and would not have covered the epoch.

**Test.** `tests/valkey/test_resharding.py` again demands every block, as it did in 0.2, and the model again demands
hits on another server than took the write. `test_upkeep.py` has the orders that move nothing. A load of three replicas
under 17 migrations and reshards had no wrong answer in 273,453 verdicts, and no loss at its end (*once*).

**Cost.** An ACL user needs `cluster|getkeysinslot`. The first write in each slot after any `MIGRATE`, `DUMP`, reset
or upgrade touches all of that slot's keys. A call does that for about 5,000, so offloads wait. Every step in a cluster works out its block's slot. Replicas of earlier
releases cannot hand slots over.

**What is left.**

- A restart, even from the latest file. A server that is given the file of time T cannot tell whether it took writes
  after T, and must hit in one case and miss in the other. A mark in the data does not help, since an old file has its
  mark too. Placed keys are never replaced, but the file may be older than a `retire` or a write's withdrawal, and would
  bring those blocks back. So they miss too. A count of writes that replicas remember does not help: the last writer may be gone.
- Valkey's sampled LRU may evict a new block. Nothing that a client sends chooses the victim.
- Keys that an abandoned migration leaves on the wrong server miss.
- Two losses are the cost of [K3](K3-valkey-serves-a-replaced-write.md), and only on a server that stands alone. Behind a name or a
  proxy, plain keys go when no replica has dialled for 10.8 s. And `CONFIG RESETSTAT` empties a server that may have an outdated backup.

The first of those was checked again. In one run no replica runs for 13 s. In the other, the name leads to a fresh server for that
time, and a replica on a fresh machine replaces a key there. Both must be allowed, and neither reaches the first server or its next reader.
Only a caller that stays can tell them apart, and Valkey runs no code unless it is called. A process left behind by the last rank
would do so on a host, but not in a container. It was not built.

**How it ended.** With [write-once blocks](../valkey-write-once.md) a server keeps what Valkey keeps. See
`tests/valkey/test_setups.py`, `test_moves.py` and `test_upkeep.py`. Valkey's choice of what to evict stays, as a limit.

**Left to try.** Both ways are new features, and were not built. The library could evict before Valkey does, which needs its own order of use for all keys, through restarts and migrations.
And `stored` could wait for `WAIT` and `WAITAOF`, which takes each offload up to a second, and does nothing for a server that has neither a replica nor such a file.

**An evictor was tried,** in [experiments/valkey/evictions.py](../../experiments/valkey/evictions.py). Above 85% of `maxmemory`, the library deletes the writes that it published first.
The server has 32 MiB and blocks have 64 KiB, in batches of 16. Each figure is one run, beside other tests.

| | New blocks lost, of 800, flat out | The same, if the server turns over in 5 s | Head kept of a chain of twice its size, at that pace | The same, with a match before each batch |
|---|---|---|---|---|
| As it is | 1 | 0 | 0 | 1 |
| `maxmemory-samples 64` | 4 | 0 | 0 | 4 |
| The evictor | 0 | 0 | 0 | 0 |

We had guessed that more samples would help. They did not, and a slower pace did: Valkey dates a use only to the second, so a server that turns over in about a second cannot tell new from old.
Renewing the head does not keep it either, since a chain that fills the server makes all keys equally recent.

The evictor was not kept. It gives up 15% of the memory to cure a loss that no server showed at the slower pace, and real ones take far longer to turn over.
It evicts popular prompts as soon as others, and its list is gone after a restart or a reshard. To keep heads it would need each key's place in its chain and its last use, which is the index of kvpact's own nodes.
