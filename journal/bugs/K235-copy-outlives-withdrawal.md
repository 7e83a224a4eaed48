# K235: a copy of mixed blocks outlives their withdrawal

**Open.** Found by an independent test of the client. It takes the misuse of [K1](K1-reused-name.md), on a prompt that many chats share.

**How it showed.** The prompt was copied to its second home before the withdrawal came. A match found the copy 5 s later, and it had slices of two attempts.

**Cause.** A withdrawal names the first write's places and stamps. A copy is another replica's offload, with its own of both.

**Weighed, and not built.** It is not shown to be impossible.

| Design | What it lacks |
|---|---|
| Work out the copies' places from the keys | Those come from the hash of the run's head, which an offload that continues a run does not have |
| Copy only blocks of some age | A repeat can come at any time |
| The node notes where a block was copied to | That must be saved, and survive the block's eviction, which its copy does |
| Tell every node the blocks' names, to drop at any place if written earlier | The most promising. Each node must save the names and hand them on with its ranges, Valkey needs the same, and a copy that is on its way needs a mark, to tell it from a rightful retry |

No withdrawal reaches blocks that a reader has computed on top of the mixed ones.

**Test.** `tests/simulated/test_withdrawals.py`, expected to fail.
