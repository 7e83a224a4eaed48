# K1185: An offload evicts the blocks that it has just found

State: Fixed

**Found by** an independent check of clients' records. On full nodes, 16 and 21 of 3,878 offloads with two copies failed as `no_second_copy`.

**Cause.** A match counts as the use for the call that follows it, however late that comes. And nothing kept a found block until the verdict.

**Fix.** An offload *holds* what it has found, and a held segment is the last victim ([holds.py](../../src/kvpact/node/index/holds.py)). A use long after its match queues the blocks anew.

| Option | Outcome |
|---|---|
| Pin them, as retained blocks are | Not built. Open or dead offloads could then fail others as `store_full` |
| Give held segments a queue of their own | Built. Releasing them lost the order of their chain |
| Hold all that was found | Built. A prompt larger than the node then kept its found end and evicted its start: 992 hits, where the test asks for 1,016 |
| **Leave them in their queues and pass over them. A large chain holds only what precedes its first write** | Chosen |

**Test.** [test_found_blocks.py](../../tests/store/test_found_blocks.py). Three of the five fail without the fix, and the others guard it.

**Cost.** Two more searches of the index for a batch that finds blocks. A held block still goes if the only other choices are a new block or a failed offload.
