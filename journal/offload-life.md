# An offload's life on its nodes: order, holds and acknowledged verdicts

**Partly replaced.** An offload now follows an earlier one of its key as soon as the rank has sent that, and one deadline (`deadline.md`) replaced the 5 s limit under "Order".

Three faults had one cause. The executor treated an offload as a set of messages that it had sent,
and not as something that is open on several nodes until each has taken its verdict.

## Order

**The problem.** With no fault, an `if_absent` offload overwrote a later plain offload of the same
replica. Its claim took a round trip, in which the later one's slices passed it. The reverse was
possible too: a later claim passed an earlier plain write, and found the block absent.

| Option | Why not |
|---|---|
| Keep each rank's messages in order | A claim is decided when its first rank asks. The earlier write is then still incomplete if any rank lags |
| Send a sequence number, and let the node order writes | The node must remember each replica's last number for each block, also for writes that have not arrived. Valkey would need the same in Lua |
| **Start an offload only when every earlier one that shares a key has its verdict** | Chosen |

It needs nothing of the store, so it holds for Valkey and across a change of map. Offloads that
share no key pay three dictionary operations, each over the whole list of blocks in C. Those that do
share one take an agreement round each. Ranks that started two of them in opposite orders would
wait for each other, so after 5 s the later one fails. That happened with no fault to placed keys,
whose calls need no order, when an offload with an id overlapped one without. Placed keys are written
once, so they now skip this rule, and the node's claims decide between them.

## Holds

**The problem.** An offload that took over 10 s on one node expired on the others, and was still
agreed `stored`. A longer expiry only moves the limit, and lets a dead replica's slices stay longer.

Each rank now asks for a hold once a second, for offloads that are over a second old, so short ones
cost nothing. A rank votes no on the blocks of a node that has not confirmed for 3 s, or no longer
knows the write. A vote cannot be taken back, but the verdict needs the last rank's, and that one
has the freshest word. The node's 15 s then leave 12 for a broken link after the vote.

## Verdicts

**The problem.** A verdict in a socket that was reset was lost: 12 of 12 blocks. Only verdicts that
came while a link was already down were kept, and only 64 of those.

Each is now kept until it is acknowledged, for at most 20 s. No count is needed: a node that cannot
be reached stages nothing new, so it is owed at most the offloads that were open when it went.

## Cancelling

It searched every queue of every node, which took 8 s for 16,000 operations. A task now lists its
own batches, and queues are dictionaries. A reload that has not begun to arrive is marked, and its
slices are thrown away when they come, so its slots are free at once and its link stays.
