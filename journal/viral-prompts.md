# A prompt in half of all requests

Every match of a popular prompt asked its two homes, so one node was asked in 51% of all matches. Its copies were on at most 32 groups. In a model, the busiest of 400 nodes
moved 8.4 times the mean of bytes, and of 1,000 nodes 19 times.

## Where the copies lie

| Option | Why not |
|---|---|
| Draw from the whole table, with as many draws as nodes | Even only while each node's ranges are consecutive. In any other map some nodes get five draws and a third get none, so about 2.1 times the mean (computed) |
| One group for each node | After churn, groups overlap at random, with the same effect on long prompts |
| **Equal parts on neighbours in a list with one entry a node** | Chosen. Even in any map, and each node holds one part and not the whole prompt |

A join or a death shifts that list, and the spares are made again. That is one part for each node.

## How many

A home calls a prompt viral if it is in 5% of its walks. Among 1,000 nodes that is 0.05% of all requests, so 2,000 prompts could be viral at once, and must not each go to all nodes.
Once readers are spread out, no node knows a prompt's rate. An executor knows only its own, and a router may send it all of a rare prompt.

So there are two limits. The spares double whenever the one that was read finds the prompt viral on its own node, and halve every 256 walks. And they are at most what the executor's own
traffic would justify. Spare k is the same for any count, so executors need not agree.

The second limit first averaged over 256 walks. With 800 executors of 75 requests each, that left 187 of 400 spares made, and the busiest node at 1.75. It now takes 64.

Whoever finds a spare missing makes it. At the old eight copies a second, 1,000 would take two minutes.

## Not asking the homes

The plan was to ask the homes only on a miss, and in 1% of walks. That loses chains. The first chains with a prompt are stored before it is a fork point, so they go on in its own run. A walk that
reads a spare and then misses cannot tell such a chain from a new chat, and nearly all are new chats.

| Option | Why not |
|---|---|
| Let those few miss once | A match must find a stored chain |
| Leave a pointer where the chain's own run would begin | Nobody knows where that is. The node has the block's id, and the place comes from its hash |
| A list of the run's blocks, fetched now and then | A writer may offload long after its match. And 2,000 executors that ask every 10 s are several times a node's mean of questions |
| **The list, and then each addition** | Chosen. It lasts as long as the link |

One walk in four times the number of spares still goes to the homes, or they would evict the prompt, and a new executor would find nothing.

## Two ways in which that lost a chain

Both broke promise 2 with no fault. The simulation's `late_news` showed each in 3 seeds of 3.

1. **The addition was still on its way.** The writer heard `stored`, and another replica's match began, while the node's message waited on a full link.
2. **The chain was in a run that nobody watched (K445).** A writer whose hits end at a fork point *inside* the prompt starts a run there. It may have matched early, or after an eviction.
   A first patch put a lost end back into the run that had its mark. That failed for a writer that never asked the mark's lane, and is gone.

| Option | Why not |
|---|---|
| Each match pings the homes | That is one question a match again |
| Send the addition when the put arrives, and not when it is published | It only makes the race shorter |
| Watch every block of the prompt as a possible head | Up to 1,024 heads, each with eight places and a scan of its node |
| Make no fork point inside a watched prompt | All chains that part there would crowd into its one run |
| Have writers ask every lane for marks | A writer that matched before the prompt was stored finds none |
| **Lists have fork points too, and no writer gets ahead of the watchers** | Chosen |

A walk now follows the lists' fork points from run to run, as it would follow answers. It skips the homes only if no such run has any later block of its chain.
A node sends an echo after each addition. Until all are back, it answers no put at that place, and reports a new fork point as a mark: readers follow a mark, and writers start no run there. So no read waits.

It costs a writer into such a run one more round trip, or 0.7 s once if a watcher has stopped. And each addition brings its node one echo from every watcher.
The model counts those as questions, but its first chats do not go on. One that does costs that for each of its offloads, until its run ends. That is not measured.

## Figures

The busiest node over the mean, from `python -m benchmarks.chains.model viral`, with two executors for each node. Each node gets about 100 requests in the part that is measured, so chance alone gives about 1.2.

| Store | Prompt and own blocks | Questions | Bytes |
|---|---|---|---|
| 400 nodes in 10 racks | 16 + 20 | 1.14 | 1.22 |
| 400 nodes in 10 racks | 200 + 100 | 1.07 | 1.12 |
| 1,000 nodes in 25 racks | 16 + 20 | 1.15 | 1.27 |
| 1,000 nodes, grown from 40 | 4 + 20 | 1.26 | 1.27 |

The first and the third row were run again with fork points and echoes, and did not change.

On 48 real nodes, `python -m benchmarks.targets viral` gave 1.06 for questions.

The spares alone, without the lists, gave 1.22 for bytes in the first row, and 31 for questions.

## A store that has grown

A store that was once small may have runs at later candidates. Walks asked those in a second round trip, which a new chain needs for nothing else. To expire them would lose chains that are on disks. Walks now ask the
first lane of those homes in the first round, for the one run that a new chain would begin.

With `model cost --nodes 400 --founders 40`, a new chain of 16 blocks went from 1.9 round trips to 1.0, and one of 300 from 1.8 to 1.0. They ask as many nodes as before. A chain
that returns takes two, as in any store.
