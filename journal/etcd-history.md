# When a node may believe etcd

This is the design up to release 0.7. [A map of volumes](volumes-in-a-map.md) has replaced its leases, eras and tenures.

## The problem

Three ways were found to be served a replaced write while every lease rule held.

1. **Stale reads.** The lease was a linearizable read. etcd's
   [issue 20418](https://github.com/etcd-io/etcd/issues/20418) shows such reads returning old data after a
   member was paused, and [its fix](https://github.com/etcd-io/etcd/pull/21399) stops reusing one
   ReadIndex request in retries. Debian's 3.4.23 is older than that, and has the bug (see below).
   When the simulation's etcd answers plain reads from the past, the old lease gives two owners.
2. **A restored backup.** A node is drained or evicted, its blocks are written anew elsewhere, etcd is put
   back, and the node restarts with its data directory. It finds itself the owner.
3. **Another store's node** takes over a dead member's address, and a rank with an old map uses it.

## Stale reads

| Option | Verdict |
|---|---|
| Refuse old versions | Refuses the etcd that Debian and conda-forge ship |
| Write a heartbeat key | Right, but each is a revision, and fills an etcd that does not compact |
| Read all keys inside a writing transaction | Right, but the reads then run in etcd's single apply loop |
| **Delete a key that never exists, then read only if the revision moved** | Chosen |

On 3.4.23, a transaction that only reads left `raftIndex` at 4. One with that delete took it to 5, and
left the revision at 1. A test keeps checking this. The reply gives the true revision, and a read
that is behind it is an error. The price is one Raft entry a round: a slow disk under etcd now delays
leases, where before it only delayed changes.

### The bug, reproduced

A follower whose read waits 0.5 s sends the same ReadIndex request again. If the repeat, and the answer to
the heartbeat for the first, reach a leader that was deposed while paused, it takes that old answer for a
quorum. It then serves every read that was queued before. `experiments/etcd_stale_read.py` arranges this
on three members, by pausing the leader and holding back messages between them.

| etcd | Faults | Plain read | Transaction that only reads | kvpact's snapshot |
|---|---|---|---|---|
| 3.4.23 | Pause, held messages | **10 of 10 stale** | **10 of 10 stale** | 0 stale, 10 errors |
| 3.4.23 | Pause only | 0 of 20 stale | 0 of 20 stale | 0 of 20 stale |
| 3.4.16, which never repeats the request | Pause, held messages | 0 stale, 10 errors | 0 stale, 10 errors | 0 stale, 10 errors |

An error is a refusal, or no answer within 1 s; a node then asks another member. etcd's other fix,
[21375](https://github.com/etcd-io/etcd/pull/21375), is to the same read path, which writes do not take.

All 33 tests that need etcd pass on 3.4.23 (Debian 12) and 3.4.16 (the newest that we found on conda-forge).
Neither source had 3.5 or 3.6, so those are untested, and CI has no stage for them.

### Every read

| Read | If it is stale |
|---|---|
| A node's lease, map, retired generations and restore detection | They are one snapshot, which fails unless its revision agrees with the log |
| An operator's command | The same snapshot |
| An executor's map | It asks the wrong node, which checks each block against its own lease: a miss or a failed offload |
| A keepalive, which etcd answers outside the log | The node's key expires, which only starts the count to its eviction |

`tests/membership/test_stale_reads.py` puts real nodes and executors behind a proxy that answers all of
these from the past. Each of its tests fails when the check that it covers is taken out.

We had assumed that a stale read has a lower revision. One from a member that a restore left behind, still
reachable through the same load balancer, has a higher one, and was believed. In the simulation that gave
a range two owners in 58 of 60 seeds. We have not provoked it on a real etcd.

| Option | Two owners, of 60 | Verdict |
|---|---|---|
| A node registers again when the log's revision falls | 0 | Free, but blind once the restored etcd has passed what the node last saw |
| **If a read is ahead of the log, ask the log again** | 0 | Chosen. Blind only while the restored etcd is at the very revision that was read |

It costs nothing at rest. While 100 nodes start together it takes 1.26 to 1.38 Raft entries a snapshot
instead of 1. They had fair shares after 2.6, 3.4 and 3.5 s, against 2.8, 2.6 and 2.8 s before, with the
nodes as threads and three members on two cores of a busy machine.

## Restores

We first looked for a sign in etcd. There is none to rely on: a copy of its files has the same cluster
id, and terms and revisions catch up again. To a node that was away from the backup until the restore,
that is exactly an outage, after which it must keep its blocks. Only another node knows better.

| Option | Verdict |
|---|---|
| A node that sees the version fall empties itself (the first release) | The node that does the harm sees nothing fall |
| Each node saves its latest version | Catches a drained node, but not one that was dead or paused. Needed, not enough |
| Start empty after any break | Loses the store to each etcd outage, and a node to each restart |
| Every member confirms after any break | One dead member blocks all. A rolling restart of 1,000 nodes is a million writes |
| **One serving node vouches; with none, a roll call** | Chosen. A restart costs one more transaction |

A serving node has seen etcd at least every 5 s since it was itself vouched for, so its word carries
the whole history.

A roll call needs the word of **every** member. We first took a majority, after a lease's wait for the
others. But two of three nodes can be paused and evicted, the third can take their writes and die, and
the two then agree that nothing happened. They served replaced writes, on real processes and in the
`restore` story. Any one absent member may be that third node, and so may one that has come back
without its memory.

| Option for an absent member | Verdict |
|---|---|
| A majority is enough | Wrong, as above. Now a planted bug |
| The record that it left at a planned stop counts as its word | The backup may hold that record, and the node may have run since |
| Excuse it if the break was too short for an eviction | Widens the restore that goes unnoticed from 5 s to 11 s |
| The same Raft term proves that etcd was only paused | A restored snapshot starts counting terms again, and a lost quorum changes the term anyway |
| **Start empty** | Chosen |

The cost: if etcd is away for over 5 s, and a member dies or forgets in that time, plain keys start empty
although nothing was restored. Placed keys [stay](tenures.md).

A member that had stopped for a planned restart used to be awaited for its whole 60 s. That is right when
the whole store restarts, since nobody is being served. It is wrong when a pause of etcd has interrupted
nodes that were serving: one stopped node then cost the others a minute. So each answer says whether its
process has served, and one such answer ends that wait. With two real nodes and a 7 s pause, the first
block is stored 7 s after etcd returns (one run, on a busy machine).

A silent member used to be awaited for its 10 s after any break, so plain keys came back 12.0 to 12.7 s after an
outage. That wait is for promise 2: if all nodes are cut off in turn, each for under 10 s, no block may be lost.

| Option | Verdict |
|---|---|
| A shorter wait in every roll call | Loses blocks to short breaks alone: the planted bug `roll_call_empties_the_store_during_a_break` |
| Nodes probe each other during the outage, and count the silence from then | Keeps promise 2 whole, but costs a dial for each member twice a second, and misses the target if the member falls silent as etcd returns |
| Wait 8 s if some node knows that it was more than a short break | 8.1 s in the simulation, but 9.1 to 10.3 s on real processes, where etcd must first elect a leader |
| **The same, but only for a lease, as for a killed member** | Chosen |

A node knows that if it was out of touch for over 12 s, or if its key outlasted a lease, which only happens when
etcd stands still. So plain keys are now lost if a member is also cut off for the whole 5 s after an outage. If
every node restarted during the outage, none knows, and the wait is as before.

Until the first plain write, with all three members of a real etcd paused and then resumed. One run each, on a busy machine:

| Silent from then on | After a 7 s pause | After a 15 s pause |
|---|---|---|
| A member of etcd | 0.8 s | 3.4 s |
| A node | **10.2 s** | 5.4 s |
| Both | 7.1 s | 6.5 s |

The miss is promise 2's. An etcd that wakes with its leader ends all keys at once, so the short pause looks just like
short breaks of every link, and the silent node must get its 10 s.

Versions alone miss a fork, where the restored etcd has moved on to the same number. So each version has
a random stamp, and the map keeps the last 256. Retirements are counted too, and a machine that takes
over an address makes a new version, so that a backup from before either is noticed.

Starting empty is an **era**: a random name in the map that nodes mix into block ids. A node ignores its
memory of an era that has ended. Otherwise one that returns a day late would empty the store again.

After a restore, a whole offload succeeds again in 9.3 to 9.6 s of promise 6's 10. The wait for leases from
the lost etcd is 5.3 s, vouching 0.1 s, two probes 0.4 to 0.8 s, and health's ramp 3.2 s. Starting a round
straight after a change brought the new era 0.1 s sooner, which did not show in the total (5 restores,
against 4 before). Only the ramp has real time to give. It was left, since an empty store gets the most
offloads. Skipping the wait when all members are present is unsafe: a node that joined after the backup
may hold a lease.

What no design here closes:

- Every member of the backup missed everything that was lost, because later nodes had replaced them all.
  All that is left is then consistent with an outage.
- etcd is replaced in under a lease, and the backup lacks only what a serving node had not yet seen.

## Another store

The caller's greeting is a digest of the store's name and of the era in which its placed keys began. The name alone would not tell `prod` in
one etcd from `prod` in another. The operator's commands greet the same way, so `retire` cannot reach
a stranger's node. Blocks of the first release have no era in their names; its map gains one with a
flag that leaves them as they are. 200 blocks stored by that release on three nodes all hit afterwards.

## What went wrong

- Every waiting node first answered whichever node was first in line. In a mass start each vouching
  changes that node, which would have been a quadratic number of writes. Now nobody answers until the roll
  is called.
- Three planted bugs escaped 400 seeds after the rewrite. Counting the lease from the reply needed an aimed
  fault: one slow reply, the key expiring at once, and then a cut. Forgetting silences after an outage was
  hidden because the simulated etcd let leases run out while it was down, where a real one renews them. Not
  waiting for the absent needed the one knowing node to be as late as is allowed.
