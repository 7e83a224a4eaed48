# K16: A match stops short after a node has lost a fork point

State: Open

**Found by** the project's own notes, and shown on real processes by an independent test of the core.

**How it showed.** A node restarted empty, and its prompts were stored again. Matches then stopped at the prompt's end,
although the chats after it were still on other nodes.

**Cause.** A walk looked for a new run only after a block that its node calls a fork point, and that mark goes with
the block.

**Fix.** A walk also asks both homes of its first missing block, as it already did on Valkey.

**Test.** `tests/client/test_whole_prefix.py`.

**Cost.** A match that stops inside a run takes two round trips, not one, and asks two more nodes.

## A prefix that is stored again with a part of a chat

The chat's old run then begins before the first missing block, and its rest was not found. Nothing that was left named that run's head: its
mark had gone with the node, and its place is a hash of that head.

| Option | Verdict |
|---|---|
| One lookup for each possible head | Built, and the test passed. But after 1,000 hits it took 2,008 questions, not 10, so every match that ends in a miss waits for all nodes |
| Do that only after a loss | A node that restarts empty cannot tell what it had |
| Each run leaves signposts at its head rounded up to each power of two, and a walk asks at its first missing block rounded down | Not built. The two always meet, but it costs up to ten messages for each forked run, and up to ten more nodes for nearly every match |
| **Mark the fork point at its run's other home too** | Chosen. Every walk asks that node anyway |

A walk that sees a fork point or a mark at only one home sends the other a `Mark`. So each home brings the other's back, and nothing is saved. A walk
that ends in a miss looks for a run after each mark among its hits. A mark does not make writers begin a run there, so losing one hides nothing new.

**Cost.** One unanswered message for each new fork point, and up to 32,768 ids in a node's memory.

## Both homes at once, and Valkey

That left two cases: both homes lose the fork point with no walk between the losses, and Valkey, which kept no marks.

- **Valkey keeps marks,** in a bounded table of its library, where eviction does not reach them.
- **The home that holds the block is marked too.** We first marked only the other one, and the test on three Valkey servers still failed. There a third of the runs
  have one home, as all have in a store of one node.
- **The executor is a third place.** It remembers the last 4,096 fork points that its walks have passed. A walk that finds one of them unmarked looks for a run there,
  and marks both homes again, so one replica that has met the prompt restores it for all.

**Cost.** A second unanswered message for each new fork point, and one pass over a chain's names for each walk.

## The run's own node

Since [K584](K584-join-forgets-fork-points.md) the node that holds a run's first block renews the marks, one owner every 0.5 s. So on nodes the case below ends by itself.
It lasts on Valkey, whose servers call nobody, and between listed nodes that cannot reach each other.

## What is left, and why

Argument: the two stores below need different answers, and look the same to every node that a walk asks. On nodes that holds only until the run's node has spoken, and the answer is a miss.
It does not show that the pace of the renewals, 0.5 s for each owner, is needed.

Both homes lose the fork point at once, a part of a chat is stored again, and no replica that remembers the prompt has walked past it since. The chat's rest is then
computed and stored again, as it would be had it lain on the lost nodes. Its old blocks still hit by their keys.

No further copy closes this. Take two stores. In one, a new chat of ten blocks has just been stored. In the other the same has happened after the loss, and the chat's old
rest lies on some other group. Every node outside that group is in the same state in both, whatever marks or signposts there are, if the loss took those too. So a
walk can tell the two apart only by asking that group, and without the head it may be any group. An exact walk must therefore ask every node, whenever the nodes that
it has asked may have forgotten something. A cache with bounded memory always may have. That is the first option above: 2,008 questions in place of 10, and every
match waits for the slowest node, which gives up the promise that a sick node costs only its own blocks.

Asking all only while both homes are younger than the store would cover restarts, though not marks that were pushed out. It was not built: after a third of 192 nodes
lose power, a ninth of all matches would ask 192 nodes and not 10, which triples the walks of a store that has just lost a third of its loops.

`tests/client/test_whole_prefix.py` has this case, expected to fail.

## Keys that expired after 256 maps

A placed key named its map, and a rank could not tell whether a very old one was an ancestor of its own. Keys no longer name a map, since
[blocks follow their range](../reading-through.md). The test is in `tests/transfer/test_routes.py`.
