# K181, K182: A verdict dies with its replica, or `close()` waits for it

State: Open

K182 is fixed. K181 is fixed unless every process of the replica dies before any node has the verdict.

**Found by** a review of the fix of [K55](K55-close-loses-stored.md).

**How it showed.** All ranks of a replica were killed, or closed while a node was away for over 11.5 s. The block that they were
writing then missed, and so did its earlier write (K181). And `close()` kept its completions for those 11.5 s (K182).

**Cause.** Only a living executor told the nodes a verdict, and an executor ended at the moment that its rank did.

**Fix.**

- What an executor still owes when it ends goes to a *courier*. That is a new process, which reads the table in shared memory. It has no
  port, pool or output of the rank, so a new executor can take the address at once, and a supervisor's pipes close. `close()` starts it, or
  the keeper does if the rank was killed.
- An executor whose rank has died cancels its calls, and stays for up to 0.6 s for the verdicts of its offloads. It keeps its port
  meanwhile, since peers take a new listener there as proof that it has ended.
- A container or a systemd unit ends with its main process. So the rank's *exit* waits as `close()` did, in a thread that Python joins.

**Test.** `tests/faults/test_last_verdicts.py`, and `test_a_verdict_outlasts_close_and_a_broken_link` in the simulation.

**Cost.** A process of an executor's size can outlive its rank by 10 minutes, if a node is away. A program that ends its container by
`os._exit` right after `close()` skips the wait that it had before.

Argument: the replica's machine or container may die whole, between a write becoming complete and its node hearing the verdict.

- Take the runs of one offload in which the node's link is cut after 0, 1, 2, ... messages, and the replica dies once it has reported.
  It must report within 2 s. The first run must say `failed`, since the node knows nothing and serves the old write. The last says `stored`.
- So one more message turns `failed` into `stored` somewhere. If it went to the replica, the node saw the same in both runs. It may serve
  the old write only in one and the new write only in the other, so it must miss. If it went to the node, the replica saw the same and
  cannot have reported differently.

This holds for any protocol. Designs that were weighed against it:

- A further message, "all ranks have voted yes", before the verdict. The doubt then begins with that message, and lasts as long.
- Taking a link's orderly end as "no verdict was sent". A proxy turns a reset into an orderly end.
- Leaving the verdict with another node, which is [built](#a-trustee). The same cut can hide that one too.

Without such a node, one that is away for over 10 minutes after its writer has ended is left in the same doubt. Any limit has that effect, and a courier without one would
stay for good for each node that never returns. Each case has a test that is expected to fail, in `tests/known_bugs/test_by_design.py` and
`tests/simulated/test_verdict_delivery.py`.

## Ranks that close while cut off from each other

Each reported `undecided`, so nobody had heard `stored`. But only the ranks together knew that, and they could not talk. Now each one's courier
tells the nodes that it has ended without the verdict, and a node aborts the write once all ranks have. The tests are in
`tests/simulated/test_verdict_delivery.py`, at every step of an offload, and `tests/faults/test_last_verdicts.py`.

It costs one more message in the protocol, and a courier for a rank that ends with an offload in doubt.

An independent test then showed three ways in which a node still lacked a rank's word. All are fixed, and each test failed without its fix.

| | Fix | Test |
|---|---|---|
| One rank lived on after the others had ended, and only couriers told the node | A rank abstains as soon as it reports `undecided` | `tests/simulated/test_verdict_delivery.py` |
| The node restarted between two ranks' words | It notes them in `/dev/shm` before it answers. That lasts as long as its blocks do, and leaves the directory's format alone | The same, and `tests/faults/test_last_verdicts.py` |
| On Valkey no rank could abstain | The library notes each word in the write's own hash, so it moves with the slot. A write that is not yet complete is aborted at the first word | `tests/valkey/test_last_verdicts_on_valkey.py`, `test_resharding.py`, and the model in `test_library.py` |

On Valkey too, a rank that ends with an offload in doubt now starts a courier, and its exit may wait up to 11.5 s for a server that is away.
A node notes the words of its latest 16,384 such offloads. A write that Valkey has evicted goes on hiding the earlier one, which is an eviction's loss.

## A successor that does not know the node

A reading of the code found that a successor or a courier dropped its debt to any node outside its first view of the store. That view
can be an older map, from a node that lags while etcd is away. On Valkey it lacks a server that has given its slots away. The debt now
waits for the map that the predecessor had, and on Valkey it goes to the blocks' new owners. The test is `tests/transfer/test_owed_verdicts.py`,
on a stand-in for the nodes. Neither was shown on real processes.

## Two more ways to lose a verdict

An independent test of the core suspected both, and the simulation showed them. Their tests are in `tests/simulated/test_verdict_delivery.py`.

- A `close()` in a signal handler stopped the executor without waiting for open offloads. It now ends as it does when its rank has died.
- A successor sent its inherited verdicts only once some node was linked. If the only node was sick and its prober dead, none ever was. It now probes for itself.

## How it ended

An exact key exists only for a write that was agreed `stored`, so its holder brings the verdict that the node lacks. The node serves a write in doubt to
that key, and no write hides an earlier one. The argument above still holds for a reader with no exact key, who misses. The test is `tests/store/test_doubts.py`.

## A trustee

An executor that finds a node out of reach leaves `stored` with another, and waits up to 0.1 s for that before it reports. This *trustee* saves its latest 1,024 verdicts, and passes
them on with no time limit, also to a node that returns at a new address. The test is `tests/simulated/test_entrusted_verdicts.py`. It costs one request and a side file.

Three gaps were closed later, each with a test in that file:

| Gap | Fix |
|---|---|
| A trustee saved up to 1 s after it had confirmed | It saves within a tick, and confirms once the write has ended |
| One that was drained handed nothing over | It entrusts its verdicts to an owner, and again with each new map, since that one may be drained too |
| An offload that another fault had hurried reported before a node's silence was known | **Still open.** Sending each verdict that was unacknowledged at the report to a trustee was undone: a flapping node got 1.12 times its usual load, and offloads failed in the story `last_map` |

They cost a sync for each batch of such verdicts.

Argument: what is left on nodes needs the replica's machine to die after it has reported, and before any node that survives has saved the verdict. The argument above covers the runs in which
the call's time is up by then. It does not excuse these, which are left to try: the executor waits only 0.1 s for a trustee, and not at all if it is hurried, even where promise 3 would allow more;
an offload that ends at its deadline entrusts nothing until the node is known to be away; and a drain does not wait for an heir to confirm. Valkey has no trustee.
