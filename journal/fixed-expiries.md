# A write's expiry never changes

## The problem

Up to 0.11 a later call could give a stored block an earlier expiry, and "the earlier holds" was promised for every write of that block, on any node, drive or backup.
Nothing notes where those writes lie, and a node may be away. So the promise needed [entries in the log and horizons](horizons.md), then [rounds to all nodes, debts and a census](unseen-writes.md), and then blankets and bills for when the debts ran out.

Each layer closed some bugs and opened others. Ten were open in 0.11: four wrong answers (K541, K938, K860, K924), two losses (K877, K883), and four failures of calls (K810, K513, K863, K566).
Most of their pages have an argument that no fix exists under that promise. So the promise was the bug.

## The options

| Option | Result |
|---|---|
| Keep shortening, and add guards | An absent node's writes must be told apart by name, from a set with no bound. Any bounded record either serves one late or drops blocks that no call named |
| Shorten only the write that was found | A copy that is cut off is still served late, so `hit` would still be false |
| Put the expiry into the block's name | The earlier request's bytes stay just as long. `match` takes no `expire_s`, so the manual's example would never hit |
| Keep the write's own time, and answer `hit` | It misleads every program that shortens today |
| **Keep the write's own time, and answer `outlasts`** | Chosen. The end travels with the bytes, and no other node needs to hear anything |

A trial of the last one, before it was built, gave these figures:

| | 0.11 | Fixed expiries |
|---|---|---|
| A prompt that is retained for an hour, after another call's `expire_s=0` (measured) | 0 of 4 blocks hit | 4 of 4, and that call fails |
| Repeats on live nodes, with one of three dead (measured) | 0 of 19 ok | 20 of 20 |
| Requests to 192 nodes, for one offload below its tenant's longest life (simulated) | 196 | 4 |
| Others' hits on the chat trace, if 10% of chats give `expire_s=0` (simulated, 3 seeds) | 32.3-32.9% | 36.5-36.7% |

With 60 s in place of 0, the hits do not differ.

**It is a weaker promise.** Only `erase` and `retire` end blocks early. K541, K938, K860 and K924 are withdrawn, not fixed: their runs still serve the earlier write.

## Where the limit lies

A found write is `ok` if it ends no later than a write would that began when the node checks it.

0.11 counted from the call's start, with 0.3 s of slack. That cannot be kept: an offload that waits a second for a rival with the same `expire_s` would find that the rival's write outlasts it.
Slack beyond the limit was rejected too, since `ok` would then cover a write that is served after the call's time.
A countdown to a deadline rests on the 0.5% by which a write ends early. If the first call needs longer than that to reach its node, later ones are told `outlasts`, which is true.

The check is part of the lookup that ends every call with terms. So an offload with `copies=2` has copied an outlasting write by then, with that write's own expiry.

## Replicas of 0.11 on new nodes

The trial answered their rounds with "none found", and refused a shortening as `store_full`. Both are wrong.
"None found" confirms a time that is not kept. And vLLM's connector of 0.11 takes `hit`, `absent` and `retired` for confirmations, and repeats any other answer each second without end. Its matches even keep the block from being evicted.

So no refusal can be right, and until `kvpact upgrade` a new node keeps what such a replica asks for. It makes the entries that 0.11 would: by stamp for the writes that it has, and by name for absent nodes.
It makes no blanket, and fails the call once the log is half full. It also enters the lives of new replicas' writes, or an old replica would skip its round.

After `kvpact upgrade`, and in a new store, it refuses them as `store_full`. A vLLM of 0.11 that shortens then repeats its call until it is upgraded.

The first plan also told old executors a date far in the past, so that they would make no horizon and debts could be obeyed as a filter. It was dropped: 0.11 takes a saved debt for paid, so a node that went back would serve those writes late.

## New replicas on nodes of 0.11

Such a node shortens whatever a lookup names, and without a round that would again be a `hit` that a cut-off copy belies. It has no request that gives a write's end.
But a walk that may wait is told when its first block expires. So the replica sends one such walk for each hit, and leaves the longer writes out of its lookup.
That costs a round trip and one small request a hit, only for calls with an `expire_s`, and only until the node is upgraded.

A walk sees only a block's latest published write. If an exact key names another, the old node shortens it, and it then ends in time by 0.11's rule.
