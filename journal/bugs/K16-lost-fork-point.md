# K16: A match stops short after a node has lost a fork point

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

**What is left.** Both homes lose the fork point, with no walk past it between the two losses; or the store is Valkey, which keeps no marks. The rest of the chat is then
stored again, or is found once two other chats have passed the prompt. `tests/client/test_whole_prefix.py` has the first case, expected to fail.

## Keys that expired after 256 maps

A placed key named its map, and a rank could not tell whether a very old one was an ancestor of its own. Keys no longer name a map, since
[blocks follow their range](../reading-through.md). The test is in `tests/transfer/test_routes.py`.
