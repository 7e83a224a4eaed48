# The independent check of 0.10

Someone who wrote none of the product listed its promises, recorded what clients sent and got back under faults, and checked the record against each.
The final pass ran on 4650d29. It saw no wrong byte, no disagreement between ranks, no other tenant's block, and no erased or retired one.
It saw expired blocks only where that was staged: in K541, and on a node whose date was behind. It found three kinds of miss, which are open.

## The promises, and what judges each

Names in code type are rules of [the audit](../audit/README.md). A *case* is a short script on real processes, which was not kept.

| Promise | Judged by |
|---|---|
| 1. A hit is one stored write, also between replicas of different sizes. An exact key names it | `safety.py`; `wrong_bytes` |
| 2. Saved means readable, through joins, drains, new addresses and outages of etcd | `progress.py`; `lost_block`, `lost_prefix` |
| A block on a drive outlasts a reboot. A retained one outlasts a flood | The same rules, with drives that lose power and with full nodes |
| Two copies outlast a rack, and another after the repair | The same, and `not_repaired`. Cases: a failed drive, a handover |
| A node with an old or empty disk catches up before it answers | The steps `restore`, `old_disk`, `old_memory`, `empty_disk`. Case: a drive that was left out |
| 3. All ranks have one outcome, within 2 s of a fault | `safety.py`, `progress.py`; `disagreed` |
| 4. A submit takes under 1 ms | `slow_call`, which needs an idle machine |
| 5. No old weights | `safety.py`. Cases: switches through `kvpact.aio`, an update in SGLang |
| 6 and 7. Recovery in 10 s, and work succeeds | `progress.py`; `work_failed`, `taken_for_sick`, `not_stored_elsewhere`, `evicted_majority` |
| 8. Tenants are apart, and an erasure leaves no byte | `invented`, `served_erased`, `left_bytes`. Cases: wrong clocks, an old or empty etcd |
| 9. Expired means gone | `served_expired`. Cases: wrong dates, a node that is away |
| Quotas; `wait_s`; encryption | `over_quota`; `waited_wrongly`; `legible` |
| A `Catalog`, the gateway and `kvpact.aio` answer as an executor does | All rules. Case: no slot is touched after a cancel |
| An upgrade from 0.9 can be rolled back | `--previous`. Cases: a forced upgrade, a ban before a rollback |
| An engine's answer does not depend on the cache | [The engines' runs](#the-engines) |

## Findings

| Id | State | What |
|---|---|---|
| K580 | Fixed | `kvpact erase` exited with 0 and erased nothing, if the nodes paused for 3 s and the last erasure came from a clock that was ahead |
| K583 | Fixed | A first fix of K545 let one node whose date was behind give 120 of 160 expired blocks a new life on healthy nodes. It was found by reading that change |
| K581 | Fixed | In every drain or join, about 0.1% of offloads with two copies failed |
| K582 | Fixed | While a node outlived its drive, blocks with two copies missed, and were not copied again. With a damaged block it was K551, which is fixed too |
| K584 | Open | Two matches ended at block 16 of 57 stored ones. A node was joining, and 2 s earlier their expired shared prompt had been stored again under another chat's old keys. Matches 4 s later found more. The cause was not traced |
| K585 | Fixed after this check, which was not repeated | A rack was cut off while a node of another rack drained. Two reads of blocks with two copies missed as `node_unhealthy`, over 2 s into the cut. Readers did not ask a draining second, which is the likely cause |
| K586 | Open | A much-read prompt got `copies=2` after the store had copied it. Matches gave two sets of keys, and one missed while a rack was paused. New matches hit. It showed in one run of three |

Cases confirmed the fixes above, and those of K475, K490 and K516. No run showed K488 again. Three others hold only in part:

- **K541.** If the replica that gave the earlier expiry stays, no old block is served. If it closes before the node is back, all 36 of 36 are.
- **K545.** Its figures below are from before its partial fix, and were not taken again.
- **K492.** At the first look after two racks of four had returned, a tenant was 6% to 31% over its quota in memory, and 52% to 56% on drives.
  At the next, memory was within 2%. On drives a tenant that keeps writing stays 3% to 34% over a quota of 16 MiB, since they are trimmed once a second.

If etcd is emptied while all nodes are down, and a new node starts first, `kvpact erase` confirms for that node alone. The others erase when they return, and serve nothing.

## The final runs

Each had three cores of a busy machine. Arguments are those of `python -m audit.terms`, unless they begin with `audit`. Flags are as first printed, and no run was repeated.

| Run | Operations | Faults | Flags | On full cores, so not judged |
|---|---|---|---|---|
| `etcd sick-disks --seed 201 --seconds 190 --nodes 8 --racks 4 --steps lose_two,drain,hang_and_reboot,old_disk` | 10,542 | 5 | `lost_block` 1 | `lost_block` 1, `waited_wrongly` 1, `work_failed` 351, `not_stored_elsewhere` 3 |
| `list roomy-disks --seed 202 --seconds 190 --steps fail_disk,reboot,fill_disks,empty_disk,old_memory` | 7,910 | 7 | `lost_prefix` 4 | 0 |
| `etcd roomy --seed 203 --nodes 18 --racks 6 --seconds 120 --steps lose_two,drain,cut_with_etcd` | 6,333 | 4 | 0 | `waited_wrongly` 1, `work_failed` 13, `not_stored_elsewhere` 2 |
| `etcd roomy --seed 204 --seconds 170 --steps restore_etcd,kill_leader,pause_leader,lose_quorum,empty_etcd` | 8,455 | 9 | `lost_prefix` 2, `work_failed` 1 | 0 |
| `etcd full --seed 205 --sealed --overlaps --seconds 130 --steps drain,kill,cut,pause,readdress,kill_rank,kill_executor,calm,calm,calm` | 11,942 | 24 | `lost_block` 1, `lost_prefix` 1 | 0 |
| `etcd roomy-disks --seed 206 --seconds 20 --nodes 4 --overlaps --previous PYTHON --steps kill,calm,calm` | 8,020 | 20 | 0 | 0 |
| `list roomy --seed 207 --seconds 150 --steps slow,lossy,cut_from_ranks,restore` | 6,466 | 6 | 0 | 0 |
| `valkey roomy --seed 212 --nodes 3 --seconds 70` | 3,018 | 2 | 0 | 0 |
| `list roomy-disks --seed 213 --seconds 50 --steps damage` | 3,437 | 3 | `work_failed` 12 | 0 |
| `audit list --seed 208 --seconds 90 --ranks 2 --machines 1` | 7,825 | 21 | `4 slow_call` 143 | 0 |
| `audit volumes --seed 209 --seconds 90 --ranks 4 --machines 2` | 8,377 | 21 | `4 slow_call` 63 | 0 |
| `audit disks --seed 210 --seconds 80 --ranks 2 --machines 1` | 3,422 | 21 | 0 | 0 |
| `audit valkey --seed 211 --seconds 70 --ranks 2 --machines 2` | 5,976 | 10 | 0 | 0 |

| Seed | Its flags |
|---|---|
| 201 | One reload missed, as four of eight nodes came back empty. The same write hit 14 s later |
| 202 | The three blocks were written while a drive was failing, and that node's memory was then full. They were most likely evicted, which this set-up's rule does not allow for |
| 204 | K584. The failed offload was of a tenant at its quota, whose blocks were evicted during the call |
| 205 | K585 |
| 208, 209 | Slow calls, on cores that all ranks shared. Seeds 210 and 211 had none |
| 213 | Reloads that met damaged blocks over 10 s after the damage. No block with two copies was flagged as lost |

Two later commits only moved code between files, as a comparison of their syntax trees showed. On the second, 43c1227, `etcd disks --seed 214 --seconds 45 --steps drain,lose` had 5,299 operations, 2 faults and no flag.

### The engines

Two real vLLM 0.31.0 servers, of one rank and of two, ran pythia-70m on CPUs with tiny caches of their own. Requests had tenants and terms, and some were aborted or handed from one server to the other.
Nodes were killed, paused, emptied and damaged, and executors killed and frozen. A third server, with no cache, then answered the same prompts.

| Commit | Faults | Answers | With hits | Other tokens | Largest gap in a log-probability |
|---|---|---|---|---|---|
| 000f370 | 25 | 778 | 608 | 1, where two were within 0.02 | 0.024, in an answer with no hit |
| 4650d29 | 14 | 447 | 320 | 0 | 0.008 |

SGLang's real cache controller ran in three replicas under the same faults, through an update of the weights. No page was wrong, and no ranks differed:
in 3,988 calls with 24 faults on 34814ca, and in 4,106 with 17 on 4650d29.

## Earlier runs

| Commit | Run | Operations | Faults | Flags | On full cores, so not judged |
|---|---|---|---|---|---|
| 05e5681 | `etcd roomy --seed 101 --nodes 18 --racks 6 --seconds 130 --steps lose_two,drain,readdress,cut_with_etcd` | 6,376 | 4 | 0 | 0 |
| 05e5681 | `list disks --seed 102 --nodes 18 --racks 6 --seconds 120 --steps lose_two,reboot,restore` | 10,590 | 5 | 0 | 0 |
| 05e5681 | `etcd roomy --seed 103 --seconds 150 --steps restore_etcd,kill_leader,pause_leader,lose_quorum` | 6,422 | 10 | `work_failed` 1 | 0 |
| 05e5681 | `list roomy-disks --seed 104 --seconds 240 --steps fail_disk,hang_and_reboot,fill_disks,damage,empty_disk,old_disk,old_memory` | 10,336 | 10 | `lost_block` 16, `lost_prefix` 2, `work_failed` 12 | `lost_block` 4, `work_failed` 1 |
| 000f370 | `etcd roomy-disks --seed 105 --seconds 20 --nodes 4 --overlaps --previous PYTHON --steps kill,calm,calm` | 18,684 | 19 | `lost_block` 19, `lost_prefix` 8 | `waited_wrongly` 12, `work_failed` 418 |
| 24903b4 | `etcd sick-disks --seed 106 --seconds 150 --steps hang_and_reboot,old_disk,drain,lose` | 12,485 | 7 | 0 | `work_failed` 9, `not_stored_elsewhere` 1 |
| 24903b4 | `etcd roomy-disks --seed 107 --seconds 20 --nodes 4 --overlaps --previous PYTHON --steps kill,calm,calm` | 7,732 | 18 | 0 | 0 |
| 24903b4 | `etcd disks --seed 108 --skew-s 50 --seconds 130 --steps lose_two,drain,reboot` | 9,785 | 4 | `served_expired` 228, `work_failed` 15, `not_stored_elsewhere` 2 | `work_failed` 40, `not_stored_elsewhere` 1 |
| 29bb31c | `etcd full --seed 109 --nodes 8 --racks 4 --sealed --seconds 170 --steps lose_two,drain,kill,pause` | 10,479 | 5 | 0 | `waited_wrongly` 5, `work_failed` 331, `not_stored_elsewhere` 3 |
| 29bb31c | `list roomy --seed 110 --overlaps --seconds 130 --steps kill,pause,cut,restore,kill_executor,kill_rank,calm,calm,calm,calm` | 8,503 | 15 | 0 | 0 |
| 29bb31c | `valkey roomy --seed 111 --nodes 3 --seconds 60` | 3,496 | 3 | 0 | 0 |
| 29bb31c | `list roomy --seed 113 --seconds 30 --nodes 4 --previous PYTHON --steps lose` | 3,055 | 7 | 0 | 0 |
| 87dd630 | `etcd sick-disks --seed 114 --overlaps --seconds 130 --steps restore_etcd,fail_disk,reboot,kill_executor,old_memory,calm,calm,calm` | 10,018 | 17 | 0 | 0 |
| 29bb31c | `audit etcd --seed 112 --seconds 90 --ranks 2 --machines 1` | 7,501 | 14 | 0 | 0 |

Seed 103 found K581, 104 found K582 and K551, and 108 showed K545. Seed 105 was set up wrongly: no process was of 0.9, and its drives overflowed.

## That the checks can fail

| Planted in a copy | What fired |
|---|---|
| The gateway drops the tenant | `lost_prefix` 38, `served_erased` 3 |
| Drives ignore the log | `served_expired` 496, `served_erased` 1, `work_failed` 1 |
| vLLM's connector takes a missed block for loaded | 12 other tokens in 316 answers, and gaps up to 1.9 |
| SGLang's backend does the same | One wrong read in 1,702. Few reads fail there, so this check is weak |

Two other plants in SGLang's backend made it overstate what is stored. Neither gave a wrong page.

## The excuses

- The audit lets drives be 2 MiB over a quota of 6 MiB, and looks only some 14 s after a fault. That hides what the case for K492 measured.
- Once nodes are flooded, it asks only for retained blocks, so no run with terms had asked for an ordinary block after a reboot. `roomy-disks` now does.
- Two excuses are new: a call whose own task was cancelled, and with `--skew-s` an expiry that comes so much early.

## The changed tests

The changes to tests, checkers and models from 1fe0de5 to 4650d29 were read. None hides a known wrong answer. These ask for less than before:

| Where | Now | Why |
|---|---|---|
| `test_placing.py` | A hit must be held where it is read, and no longer where its key points | [Keys name homes](keys-name-homes.md), and a home may have lost it |
| `test_protection.py` | Replicas with different secrets share only in a store of 0.9, or by a setting | K475's fix |
| `agreed` in `tests/cluster.py` | Any rank may name the cause of a failure | The manual allows that |
| `simulation/retention.py` | With wrong dates, entries that are not yet due may stay in a log | Those runs are new |
| `simulation/excuses.py` | A match may end at a second copy that has since expired or been erased | It may not be served |
| `test_retention.py` | One planted bug runs with a drive | Without one, 300 seeds no longer caught it |
| K531 and K532 | Three seeds, and a planted bug | They were searches of 100 seeds for a failure |

## Not checked

- Promise 4 on an idle core, and the load on a recovering node.
- More than 18 nodes, more than one machine, real drives and links, GPUs, and any speed.
- vLLM 0.36, a whole SGLang server, Kubernetes, TLS, and etcd's logins.
- A flood's cost to other tenants, overload, and growth over hours.
