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
