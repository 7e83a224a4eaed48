# Moving a shared prefix once

**Problem.** Samples of one prompt, and users of one system prompt, arrive together. Each reloaded and offloaded its own copy ([K968](bugs/K968-shared-prefix-moves-many-times.md)).

**Reloads.** A request that lacks the block with which another's reload begins waits, and then hits in vLLM's own cache. Its match is its own, so its retention and its answer about expiry are too.
A trial of eleven lines had shown the gain. Reading it against vLLM's scheduler showed four gaps:

| In the trial | Now |
|---|---|
| Each waiting request searched all open reloads in each step, by exact key. Two matches may name two copies of a block | One table, by vLLM's hash of a reload's first block |
| The wait ended with the reload, but vLLM shares the blocks only once it has taken that request out of its wait | It lasts until then |
| After a late reload the next request would lead, and the rest wait again, so deadlines added up | Following counts against the request's own deadline. It begins when the workers do, or steps alone would use it up |
| With sliding windows, or a drafter that drops the last block, a reload may give the others no hit. They would then reload one after another | A request follows again only if the last wait has brought it blocks |

The price of the last rule: if the first request is aborted, all the others reload at once, as they used to.

**Offloads.** Skipping the blocks of open offloads is not enough. A request whose prompt is in vLLM's cache does not wait for its match, so the other's offload may have ended before that says "not stored".
So an offload stands in for another if it is open, or has stored all of its blocks since that request's match began. Its terms and its placed keys must be equal, since a chain goes on from the places that its own match gave it.
If an open offload fails, the requests that skipped its blocks lose them too. Their copies would have gone to the same nodes at the same time.
