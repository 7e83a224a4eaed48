# Telling a request that older blocks outlast its expiry

Since 0.13 vLLM asks when it answers, and not when the request arrives: see [the four rules](engine-rules.md).

**Problem.** [A write's expiry never changes](fixed-expiries.md), so a request's `expire_s` no longer reaches the blocks that it hits. Clients that relied on that must hear of it. But a match takes no expiry, and an engine offloads no block that it has found.

**vLLM.**

| Option | Result |
|---|---|
| Go by the offloads' reasons | They never cover the hits, and end after the answer |
| Keep the scheduler's amendments, as a check | Each call waits for the last one's outcome, which the scheduler takes in once a step. An answer of one token ends first |
| **The worker looks the chain up as soon as its match ends, and sends one outcome** | Chosen. It costs a request with an expiry one more round trip, and no step |

The lookup has `deadline_margin_s` at most, so a sick node further along the chain cannot take the hits away. It covers the blocks behind the first miss, and spare keys.
A request whose whole prompt is in vLLM's own cache used not to wait for its match. With an expiry it now does, or its answer would depend on a race.
Blocks of the answer itself that outlast are found only by their offload, which takes them as stored.

The message goes in `kvpact_error`, since 0.11 told of an unconfirmed expiry there. A new field would have left such clients thinking that all was well.

**SGLang.** A request that names an expiry shares pages only with those that name the same, so nothing outlasts it. A server's own `expire_s` is no part of that key. Making it so would end the matter, but the server would lose the pages that it has stored, and routers could not find the new ones.
Its calls name no request, and a hit in its own cache makes none. So the backend remembers the pages that its last prefetch or backup found to outlast, and an answer says so if it has one of them.

Nothing repeats an expiry any more. What is left of the amendments carries retentions and second copies.
