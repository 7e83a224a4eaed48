# Where a node puts coded slices

**Chosen:** each part takes exactly its stored size when it arrives, and the parts of a block are joined where they lie.

## The problem

A node used to take the room of a whole block at its first slice, and each rank wrote to a fixed offset. A coded slice's size is known only when its frame comes.
A block may come in up to eight frames, from several machines or over several connections, and each sender decides by itself whether to code. The block must end up
taking only its stored size, or compression saves no memory.

## Options

| Option | Why, or why not |
|---|---|
| Take the plain room, and move the slices together at the end | Seven eighths of all bytes would be copied by the node's one deciding thread. At about 10 GB/s that is less than one link. Not built |
| Take the plain room, and free the gaps at the end | No copy. But with eight senders each gap is 4% of a block, which the arena lets lie as a crumb. With half the parts coded, a full node held stored bytes for 88% of its capacity |
| Every part takes room of its own, plain ones too | Each small slice would be rounded up to a grain, and each plain block would lie in eight places. The plain path must not get slower. Not built |
| **A plain first part takes the plain room. Any other part takes its own** | Over 93% in all six cases of `test_a_full_node_is_full_of_stored_bytes`. A block from one sender lies in one piece, and a plain block is handled as before |

The arena could already keep a block in several extents, and the ledger could list them. So joining needed no new record, and readers see one string of bytes: the
slices end to end, in the order of their ranks. Handovers and disks need only the sizes.

## What failed

- **A mixed block took up to twice its size while staged** (K433, found by the simulation). Its coded parts lay beside a plain block with room for them. So an offload of
  over half a node failed with no fault. Now the second option is used once staged writes may need a quarter of the node.
- **A restart took the plain size for a coded block.** The pass that marks the arena at a start is in C, and we had taught it only to skip the sizes. The first run of
  the random test found that.

## Format 7

A record's count of ranks had a spare byte. It now holds flags, of which one says that sizes follow the checksums. So every record of format 6 is one of format 7, and the
upgrade changes one digit of the header, in place, which needs no space on the disk. A tenant and lifetimes can be added under another flag in the same way. We reserved no bytes for
them: a node that cannot read an expiry must refuse the directory anyway.

## Limits

- Each part of a block is rounded up to 512 bytes. A coded slice of under about 2 KiB that comes by itself can take more room than a plain one.
- Turns count plain bytes, since an offload's sizes are not known when its turn is granted. The rate that a node measures is then one of plain bytes too, so its window is right
  while the mix of contents is steady.
