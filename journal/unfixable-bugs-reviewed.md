# Six bugs that were said to have no fix

K6, K867, K1, K181, K16 and K873 each came with two runs that look alike and need different answers. This is a review of those arguments by someone who made none of them,
from the bugs' pages and the code. Nothing was run for it. It asks three things of each: do the two runs really look alike, does a promise really force the answer, and does the argument reach as far as the bug?

| Id | Harm | The argument | Does it cover the whole bug? |
|---|---|---|---|
| K6 | A banned block is served | Holds | No: restores that a node can notice, and wrong dates. Valkey's silent servers are now closed in part |
| K867 | A banned block is served | Holds, given promise 7 | Yes, once a reader obeys every ban that its nodes know |
| K1 | Slices of two attempts | Holds, given that a name alone pairs calls | Up to the repeat. Not the second after it |
| K181 | A miss | Holds, given promises 1 and 3 | No: three short waits, and Valkey's 10 minutes |
| K16 | A miss | Shows a cost, not an impossibility | No: the pace of renewals, and Valkey |
| K873 | A miss | Shows a cost, not an impossibility | Yes, and little is left of the bug |

## K6: every copy of a ban is lost

A ban followed by a restore of every copy leaves the same bytes as that restore with no ban. No rule can tell them apart. A restore of whole machines also looks like a reboot of all of them, after which promise 2 requires hits.

It does not cover these:

- **A silent Valkey server.** If one server has the ban and is away, a copy exists. Passing over it is a choice for availability, and kvpact's own nodes choose otherwise: they withhold old blocks until a whole log vouches for them.
  A restarted server of a cluster now [hears from half of the primaries first](bugs/K6-valkey-forgets-retirements.md), which leaves the case that about half are put back.
- **Files that were copied back on all nodes.** Each node sees that its seal is broken. It treats that like a reboot, and serves once all have answered. It could tell the two apart, and wait for the operator.
  Only the sentence in docs/store.md that a restored node "has the blocks of that copy" forces the hit. The price would be a manual step after moving all nodes at once.
- **Wrong dates.** A log vouches for a node if it is whole since before that node was born, and those two times come from different machines.
  A restored node whose date is behind can thus vouch for a younger restored one, while the only node with the ban is away. The later of the date and the timer counts, so a timer that was restored does no harm by itself.

**To avoid it,** keep your own list of erasures and retirements, and repeat them after any restore, before replicas start. Give a tenant a new name after an erasure: nobody then asks for the old blocks.
That alone does not remove restored bytes from the files. Blocks with an `expire_s` end by the store's date, also in a backup.

## K867: a forgotten node is cut off with a rank

The two see the same whether or not a ban happens beyond the cut. A lease would make both runs miss, so the argument rests wholly on promise 7, that no operation depends on etcd, and on one dead node of two not stopping the other.
It is a choice between two promises, and the command keeps the safe side until the operator says `--gone`.

One way in needs no such word: a node without a data directory loses its address to another, and goes on running. The other half of the bug, a rank whose fixed list names the node again, is no cut, so the argument says nothing of it.
That half ends when a reader obeys the bans of every node in its list.

**To avoid it,** stop a node, or its machine, before `--gone` and before its address goes to another. Give every node a `--data-dir`. A new name for an erased tenant, and an `expire_s`, limit it as for K6.

## K1: a name is used again

A rank that is late, and one that has skipped an attempt and makes the next, make the same call. The first must store. Any token that told them apart would have to come from the caller, and that is what the label is.

The argument ends at the repeat. For up to 1 s after it, other replicas can still hit the block, while the ranks find out whether all of them repeated. Hiding the block during that second would be possible.
It would shorten a window that is already open from the first attempt on, and close none. Nor is a repeat covered whose rank and executor both die before a node hears of it, but that run equals one with no repeat.

**To avoid it,** take a label from the request's id and its attempt's number, which all ranks share. Both adapters name their own calls.

## K181: the verdict dies with the replica

This is the two generals' problem, and the proof on the bug's page is sound. It needs all three of: a verdict within 2 s, no hit on a write that was reported as `failed`, and a node that is out of reach.

It covers only runs in which the call's time is up before any surviving node can save the verdict. It does not cover the executor's waiting only 0.1 s for another node to save it, an offload that ends at its deadline,
or a drain that hands verdicts on without waiting. On Valkey no other server keeps the verdict, and the process that stays behind gives up after 10 minutes, so there the replica's machine need not die at all.

**To avoid it,** hand exact keys to whoever must read a write. Anyone else misses, computes the blocks, and stores them again.

## K16: a fork point is lost from both its homes

The two stores do look alike to the nodes that a walk asks. But a walk could ask all nodes, and that was built: 2,008 questions in place of 10. So this is a trade, and a good one, since it costs only a miss after two faults.

The node that holds the chat's rest ends the doubt by marking the fork point again. It visits one owner each 0.5 s, in a fixed order, which takes 96 s among 192 nodes. Nothing requires that pace or that order.
Valkey's servers call nobody, so there it lasts until a replica that knew the prompt matches it.

**To avoid it,** give nodes a data directory and drives, which keep the marks, and name racks, which puts the two homes in different ones.

## K873: a prompt of 0.10 has a second home that its node does not know

To its node, such a prompt equals one with a single home. But the store as a whole can tell, by asking every node for the name, and could do so once at an upgrade. So this too is a trade.

It needs a retention by keys that were saved under 0.10, with no match of that prompt since, while the store has gone through two upgrades. The engines match before they retain.

**To avoid it,** give `retain_s` to the match, as docs/retention.md shows.
