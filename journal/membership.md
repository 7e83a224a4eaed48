# Membership: who may serve a range, and when

This is the design up to release 0.7. [A map of volumes](volumes-in-a-map.md) has replaced its leases, eras and tenures.

## The problem

On a fixed list a dead node takes its share of every chain with it until it returns. Moving the
share is easy; the hard part is promise 1. The old owner may be alive, paused or cut off together
with a client, and must have stopped before the new owner stores. Four targets pull against each
other: a 3 s pause changes nothing, a dead node is replaced within 10 s, an etcd election goes
unnoticed, and a minute without etcd changes nothing either.

Only the chosen design was built and measured. The others were rejected by the arithmetic and
sources below, or tried as planted bugs in the simulation. [etcd-history.md](etcd-history.md) is about
when etcd can be believed, and [large-maps.md](large-maps.md) about 1,000 nodes and maintenance.

## The lease

| Option | Why not, or why |
|---|---|
| Serve while an etcd lease is kept alive; move the share when its key vanishes | An etcd leader that was stuck can revoke every lease after it has lost office, and can answer keep-alives meanwhile (etcd-io/etcd#15247). The first breaks safety and changes the map because etcd was away. In the simulation, evicting as soon as the key vanishes gives two owners within the first seeds |
| The same, and the new owner then waits a further lease | Safe, but the waits add up: 5 s of etcd lease to ride out a pause, then 3.5 s or more to ride out an election, plus polling, leaves no margin under 10 s |
| Heartbeats as writes | Safe, but 48 nodes write about 100 revisions a second, which fills an etcd that does not compact |
| **The lease is a confirmed snapshot; a 2 s etcd lease only starts an observer's count** | Chosen. The node's lease and the pause allowance are the same 5 s. No key changes at rest. A wrongly revoked etcd lease costs one transaction |

There is no controller to elect or deploy. The first three living nodes run the same pure
`MapEditor`, and a compare-and-swap on the map picks one proposal. An observer starts its count again after any gap in
its own contact with etcd, which is what keeps the map still through an outage.

Plain keys are not served through an outage. Nodes would have to lease from each other, which is a
second consensus protocol. Placed keys are: see [tenures.md](tenures.md).

## A broken link, or a dead node

We had read the targets as a 3 s pause and a replacement within 10 s. But promise 2 covers any link
broken for under 10 s, and an independent check saw a node that was cut from etcd for 9 s evicted at
8.1 s. A dead machine and a cut look the same for those 10 s, so the two cannot both hold. **The
contract wins: a silent dead machine now takes about 12 s to replace, which misses the older target.**

| Option | |
|---|---|
| Evict at 8 s, and give the ranges back with their blocks | The heirs may have replaced them. Not built |
| Wait for every silent node | A killed process, the common case, misses 10 s too. It is the planted bug `refusals_are_ignored` |
| Count 8.5 s from the key's end, so about 10.5 s in all | Leaves no time for a lost call to time out. Also a planted bug |
| **Count 10 s, unless the address refuses connections** | Chosen. A refusal only removes the extra wait, and most storms run with every probe refused |

| Until the eviction | Simulation, 500 seeds | Three real nodes on a busy machine, 6 runs |
|---|---|---|
| A killed process | 6.8 to 8.2 s | 7.1 to 7.6 s |
| Silence | 11.7 to 13.1 s | 12.2 to 12.5 s |

With the 0.8 s rounds of 1,000 nodes, 1,200 seeds of the `breaks` story lost no block. Nine missed its
time limits, by up to 0.5 s.

Three more things would have lost the blocks. A roll call emptied the store after 5 s if most members
were cut off. A node rested after a call had timed out. And a look-up of etcd's name could hang past the
end of the break, so the client now falls back on the last answer.

The probe errs both ways. A firewall that rejects looks like a dead process, and a cut of 7 to 10 s then
still loses the node's blocks. A proxy accepts for a dead node, which then takes the 12 s.

## Retries

Nodes used to retry every 50 ms for as long as their lease lasted, and to poll as fast while they waited
to be vouched for. Now the gap doubles up to the usual 0.4 s, and in a large roll call only the caller
hurries. Calls to etcd a second, from 48 simulated nodes through a 15 s outage, with one seed:

| | Before | After |
|---|---|---|
| Calm | 235 | 237 |
| The worst second while etcd refuses connections | 942 | 223 |
| The 8 s after the healing, with all nodes alive | 339 | 299 |
| The same, with one node dead | 937 | 402 |

A frozen member still accepts connections. So a client that always tried a name's first address never
reached the others, and the whole store lost its leases. It now takes the next address after any failure.

## Old blocks

The plan was to drop a lost range's blocks by a scan of the index, and to keep the ranges' versions
beside a data directory. A scan stalls the node for each of a ramp's five steps, and the second
record has to stay in step with the blocks through a kill. Mixing the range's version into the
block's id needs neither, and leaves the index unchanged. The price is that unreachable blocks hold
memory until they are evicted.

A first version kept the process's id in a file in the data directory, to prove that no other node
had served the address in between. It was removed: the directory's witness proves that for one
machine and socket, and the record in etcd says whether that was the last seat.

## The ramp

Health's ramp admits a growing share of blocks and fails the rest, which is right for a node that
was sick. For a join it would fail offloads that the old owners could have taken. So the map itself
moves in steps. A newcomer first appears with no range, so that executors connect before any
block depends on it.

At first there were five steps, a second apart. We had counted an evicted node as recovered once it
served its first range. But each handover fails the offloads of the ranges that move, and an
independent check saw such failures 10.8 to 11.0 s after a node came back: 5 s of probation, and six
maps 1.1 s apart. That breaks promise 6.

| Option | |
|---|---|
| A shorter probation | A node that flaps would change the map each time. Not built |
| The whole share in one map | The node gets its full load before any executor has tried it. Not built |
| **Three steps, 0.4 s apart** | The `comeback` story demands every share served within 8.5 s, and never over 1.1 times its usual size. 200 fresh seeds pass |

Two more things had to change. The editor timed the probation by the node's key in etcd, which outlives
the node by 2 s, so a node now ends its own. And of nodes that returned a little apart, the first took
the others' shares too, so the shares of nodes on probation are now kept for them.

## Executors

Executors first watched the map's key in etcd. They now ask the nodes, for the reasons in
[tenures.md](tenures.md#ranks-learn-the-map-from-the-nodes).

The client speaks to etcd's JSON gateway, which needs no gRPC runtime in a process that is forked.
It was first etcd3gw over requests, at 15 MB a process. We used only its `post`, read the watch from
its session by hand, and there a proxy's HTML error page raised an exception that nobody caught and
ended the executor. It is now `http.client` with replies decoded into typed structs, inside one
`except` that turns every failure into `EtcdError`. That also removed an optional dependency.

## What went wrong

- The simulation did not catch a planted eviction that ignores its victim's revival in 400 seeds,
  nor after slowing all nodes at that moment. It does once evictions are held in the network while
  the victim gets through.
- The first measure of lost blocks counted 26% for one dead node of eight. It left out blocks that
  hit during the fault and kept those that missed.
- Two runs on 16 cores with a load average of 260 from other work failed 56% and 74% of offloads,
  with late completions and a stuck replica, but no wrong answer. One changed the map nine times
  with no fault injected. A node that cannot finish its calls to etcd for 8 s is a dead node.
- Other runs of 4 replicas, with 100 to 300 runnable threads, missed targets with no wrong answer.
  The last offload failed 13.0 s after etcd's return. A paused etcd member cost 176 of 52,304
  offloads. Two runs had late completions, and in one of them the replacement node had no load in
  its first 12 s. One flapping run evicted the node and did not use it again within 10 s. With 1,920
  followers at a load average of 260, a death took 12.4 s to reach them all.
- A random schedule broke the checker's storm rule: a node took 309 blocks a second against a
  "usual" 127. Three of four nodes were on their way back into the map, so that was its share, and
  the store's total was level. We first left every recently faulted node out of the divisor, and
  excused misses for 15 s after any store fault. A review found both too weak. Now only a join, a
  drain or 5 s of silence counts as a possible move. On one run that restored promise 2's checks
  from 1,409 to 2,651, with no violation. Histories record no maps, so a move excuses every key.
