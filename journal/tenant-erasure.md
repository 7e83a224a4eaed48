# Erasing a tenant

A provider must be able to delete one customer's cache and show that it is gone. In 0.9 a retirement only hid blocks: `grep` still found their bytes in
`kvpact.blocks` and on the drives.

## Which writes an erasure names

The tenant must be able to store the same keys again at once, so an entry cannot simply name the tenant.

| Option | Why not |
|---|---|
| All writes before a time | It compares the clocks of the operator and of each node, and a copy's age is only as good as its transit time |
| An era in each block's id | Ranks that hear of the erasure at different moments would disagree on ids, and keys from before it could not be offloaded |
| An era that the executor states | An executor hears late, by up to 2 s on Valkey, so offloads right after the command would fail |
| **An era that the node gives when it stages a write** | Chosen |

A copy must keep its era, or a copy that is read before the erasure and stored after it would outlast it. Nodes pass the era on. An executor's copy states the era
that it knew before it read. `models/log.pml` shows that reading it afterwards breaks.

An era is the date in seconds, or one more than the highest known. A plain counter fails when the only node that knows the last erasure is away: the next would
get the same number.

## Overwriting

Zeroing the blocks that the entry names is not enough. The tenant's bytes also lie in room that eviction has freed, in the last 511 bytes behind other tenants'
blocks (which 0.9 copied to the drives too), in room that a transfer holds, and on a drive behind the end of a reused region.

| Option | Cost |
|---|---|
| Zero every block as it is freed | One more pass over every stored byte, for ever, on a path that memory bandwidth limits. Not built |
| Record each grain's last owner | 12 bytes for each 512, and it must outlast a crash. Not built |
| One sweep over the free room | Wrong: room that is taken ahead of the sweep, and freed unwritten behind it, escapes |
| **Go on until each grain has been seen free, or in a complete write that stays** | One bit a grain, during a wipe only |

No wipe is recorded as done. That makes a crash and a restored backup right with no further rule, and costs a wipe that finds nothing at each start.

One node of 4 GiB in `/dev/shm`, full of 64 KiB blocks of which half are erased, on four cores of a shared machine. One run each:

| | `kvpact erase` took | A lookup before, p50 / p99 / worst | Meanwhile |
|---|---|---|---|
| Memory alone | 2.3 s | 1.2 / 3.9 / 6.9 ms | 1.2 / 3.6 / 15.7 ms |
| With a drive of 8 GiB that has them all | 6.8 s | 1.0 / 3.2 / 3.9 ms | 0.8 / 3.9 / 13.0 ms |

## Retiring one model

A stored block has a digest of its identity, and no model. Only executors know which is which, and they describe it to each node that they use. So the operator's
entry names the model, and a node that knows such an identity adds an entry for it. Valkey stores no identity, and refuses.
