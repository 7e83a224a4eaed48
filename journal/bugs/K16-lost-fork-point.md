# K16: A match stops short after a node has lost a fork point

**Found by** the project's own notes, and shown on real processes by an independent test of the core.

**How it showed.** A node restarted empty, and its prompts were stored again. Matches then stopped at the prompt's end,
although the chats after it were still on other nodes.

**Cause.** A walk looked for a new run only after a block that its node calls a fork point, and that mark goes with
the block.

**Fix.** A walk also asks both homes of its first missing block, as it already did on Valkey.

**Test.** `tests/client/test_whole_prefix.py`.

**Cost.** A match that stops inside a run takes two round trips, not one, and asks two more nodes.

**Still open.** If a lost prefix is stored again together with only a part of a chat that follows it, the chat's old
run begins before the first missing block, and its rest is not found. It is then stored again. Finding it would take
a question to the homes of every block.

Placed keys also still miss once 256 later maps have been made. A rank then cannot tell whether the key's map is an
ancestor of its own or was undone by a restore of etcd, and a miss is the safe answer. A new match gives keys that work.

**Tried since.** Nothing that is left names the old run's head: its mark went with the node, and its place is a hash of that head.

- One lookup for each possible head finds it: that was built, and the test passed. But after 1,000 hits it took 2,008 questions, not 10, so every match that
  ends in a miss waits for all nodes, and promise 7 lets no fault elsewhere fail it.
- Doing that only after a loss needs a sign. A node that restarts empty cannot tell what it had.
- A second mark at the run's other home would outlast one node's loss. It needs state and eviction of its own, on Valkey too, and has not been tried.

The run is found again once two other chats have passed the prompt. For old keys, an exact answer needs the stamp of every map, so any limit only moves.
Both parts have a test in `tests/client/test_whole_prefix.py` that is expected to fail.
