# K235: a copy of mixed blocks outlived their withdrawal

**Found by** an independent test of the client. It takes the misuse of [K1](K1-reused-name.md), on a prompt that many chats share.

**How it showed.** The prompt was copied to its second home before the withdrawal came. A match found the copy 5 s later, and it had slices of two attempts.

**Cause.** A withdrawal names the first write's places and stamps. A copy is another replica's offload, with its own of both.

**Fix.** A copy's stamp now says that it is one. A withdrawal of placed blocks has every node *purge* them: drop their copies at any place.
The purge is owed as a verdict is. There are four ways round it:

| | Closed by |
|---|---|
| A copy that was read before the purge, and is written after it | Its stamp holds a *pass*, which the walk got from the target before the read. A purge or a restart changes the pass |
| A node that has yet to hear refills one that has | A node gives no pass for 1 s. The rank begins again after any answer that took over 0.8 s, and after each drop of the first write |
| A node that the rank does not know | A node with a later map does not acknowledge. A Valkey server answers with the cluster's members |
| A copy that moves with its range or hash slot | A node that has purged the block refuses it. On Valkey it never has the new server's pass |

So when the last round ends there is an instant at which no node has the write or a copy, and no pass from before is good.

| Also weighed | What it lacks |
|---|---|
| Work out the copies' places from the keys | Those come from the hash of the run's head, which an offload that continues a run does not have |
| Copy only blocks of some age | A repeat can come at any time |
| The node notes where a block was copied to | That must be saved, and survive the block's eviction, which its copy does |
| Serve a copy only while its origin vouches for it | Every user would pay a round trip, and lose the prompt while one node is away |
| Have every node keep the blocks' names, and refuse them | Each must save them and hand them on with its ranges, without bound |
| Drop all copies, of any block | This was built first. A copy may be all that is left of a sound prompt: [K340](K340-purge-drops-sound-copies.md) |

No withdrawal reaches blocks that a reader has computed on top of the mixed ones. Nor does it reach a copy that a replica of 0.6 or earlier has made,
which has no mark. As for the first write, a node serves its copy until the rank can reach it, and others may copy that meanwhile.

**Test.** `tests/simulated/test_withdrawals.py`, with the scenario `repeated_prompts`, `tests/store/test_withdrawals.py`,
`tests/membership/test_withdrawal_in_a_map.py` and `tests/valkey/test_withdrawal.py`.

**Cost.** Protocol 8. After a withdrawal of placed blocks the store makes no copies for a second or two.
The rank links to every node, and its exit waits up to 11.5 s if one is away. No copies go to a node in its first second. A copy takes one
offload for each node, not one for all. On Valkey a copy does not follow its hash slot ([K341](K341-copy-lost-with-its-slot.md)).
