# What a router asks with

**The problem.** To ask what is cached, a router had to open a replica of eight ranks. Each of its matches counted as a use, and could make a fork point or a copy.

## A peek is a walk

| Option | Why not, or why |
|---|---|
| Nodes publish events, and the router keeps an index | At the fleet's rate that is 240,000 stored and as many evicted blocks a second, for each router |
| A simpler search of its own | It would miss what only the walk finds: runs after forks, earlier homes, ranges on the move, second copies |
| **The executor's `Walk`, `Walks` and `Nodes`, on a thread** | One flag in the walk's terms makes nodes answer without counting. A test compares peeks with matches in a random tree of chats |

On Valkey any read of a key is a use, also from a script. `CLIENT NO-TOUCH` around the call prevents that.
The first version answered 0 to its first peek on a Valkey cluster, since it knew only the seed. A peek now waits until the store has been greeted.

## Speed: the target of 1 ms is missed

`python -m benchmarks.peeks` on a fresh 32-core VM, 8 idle nodes, 2 ms between peeks. Three quarters of each chain are stored. Medians in ms, of three runs.

| Blocks | `Catalog` | Gateway |
|---|---|---|
| 16 | 1.32; 1.33; 1.36 | 1.67; 1.67; 1.70 |
| 64 | 1.85; 1.86; 2.11 | 2.19; 2.27; 2.65 |
| 256 | 2.10; 2.32; 2.49 | 2.44; 2.50; 2.64 |
| 2,048 | 5.1; 5.1; 5.4 | 6.0; 6.2; 7.2 |

A chain of 64 blocks takes ten questions in two rounds, and the profile is flat. Choosing places for new blocks, which a peek does not need, is 8% of its CPU time.
The second round looks for a run whose fork point was lost. Leaving it out would bring short chains near 1 ms, but a peek could then find less than a match. That was not tried.

## From tokens to hashes

A router needs the identity, the weights' fingerprint, the block size, the hash function, vLLM's root hash, and for some models periods and lookahead.
Asking an operator to copy those would go wrong silently, as a hit ratio of 0. So the server publishes them as one recipe.
The hashing is written again here, so that a router needs no engine. Tests compare it with what both engines store.
