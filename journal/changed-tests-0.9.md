# Changed tests in 0.9

An independent review of the tests, rigs, checkers and simulations that changed after release 0.8 (162b8f6), up to b57cc1a.
Changes that only follow an interface, or only add cases, are not listed. No earlier model changed.

## The old tests did not run on the new default

Most old tests give each rank its own address, and so its own executor. That keeps their faults, but kvpact now ships with one executor
for a machine. So they were run once the other way, with `KVPACT_TEST_LAYOUT=together`, which now reaches the scripted simulations too.

| Tests | Passed | Failed |
|---|---|---|
| `client`, `faults`, `operations`, `security` and a few more, without those that judge load or have both layouts | 574 | 32 |
| `valkey`, without its bench and its model | 338 | 32 |
| `simulated`, without the planted bugs and `test_simulation.py` | 570 | 24 |

Nearly all failures are of scenes that cannot happen on one machine: one rank's slices reach a node alone, or ranks are cut off from
each other. They were sorted by the line that failed. These were not of that kind:

| Test | On one machine | End |
|---|---|---|
| A slow node, three cases of `test_load.py` | A reload is open after 2.06 s. Transfers take 6.8 s, and goodput is 345 where it is 372 if the node stops | **Partly mended.** The case of other work passes in both layouts, but not on every seed. The other two still fail on one machine, where 0.8 passed them. They are expected failures of K29 |
| A flapping node | Its load peaks at 1.105 times the usual, and the limit is 1.1 | Mended, and it runs in both layouts |
| A silent connection, in `test_lost_packets.py` | The reload fails | The test was wrong for this layout. Its proxy limited each connection, so one connection got a quarter of the link. The link now has the same rate in both layouts, and ranks that are apart have the old scene. The review's guess, a missing ping, was wrong |
| Six slow connections that share a link, on nodes and on Valkey | The call fails | The proxy limits each connection here too. One of 60 kB/s counts as broken, as promise 3 says |

## Looser, or possibly so

| Test | Change | Judgement |
|---|---|---|
| `kvpact check` and the audit | A frozen executor that was replaced counted as dead. That excused `undecided`, and in `kvpact check` lost verdicts too | **Restored.** A pause never excused those, and a successor has its predecessor's log |
| K404, in `test_races_in_a_drain.py` | The expected failure became a plain test of the same three seeds | **It passed without the fix,** since other changes had shifted the draws. It now searches for seeds that deadlock without the fix. The fix holds on them |
| `an_export_is_cancelled...[source]` | A deaf source had to take writes within 4 s. Now it must refuse them | The old demand was wrong: the source sees the same as in K365, where such a write is lost. But nothing demanded that it ever takes writes again. **Restored:** within 4 s of hearing gossip. The test must reopen a link for that, or Valkey waits 15 s for the answer that it dropped |
| `a_link_that_outlives_a_move...` | Either node may answer, since a link now follows its address | Right, but it no longer showed that the first node keeps its blocks. **Restored** |
| `disk/test_worker.py` | Removed, as queues and health moved to the loop | `test_tier.py` has those. **Restored** for the threads: a bug or a hung call ends and holds up nothing. "Reads go first" is gone with its queue |
| A block whose sync failed | It was listed until a restart | The system was mended, and the test is as before |
| `test_drive.py`: power cuts and damage | Blocks are listed before their commit, and padding has no checksum | As strict for committed blocks, and for every byte that is served |
| About 45 pauses of an executor | They pause its keeper too | The same scene, since a keeper would now replace it. New tests freeze it alone |
| `reloads_behind_offloads` | Counts only reloads that end during the offload | Stricter for the system, whose bound of 1.2 now holds on all eight seeds. Easier for the planted control, whose bound of 1 the old count overshot by up to two reloads. Accepted |
| `repeats_on_every_rank...` | No ambush during the seal | Accepted, though it followed a failure. An ambush killed a rank that then could not repeat, so the test's premise was gone |
| The bench's first sample of CPU time | It is taken when the load begins, not 0.2 s before | The first second can now be excused like any other, if a core was 90% busy. Accepted |
| `...all_ranks_report_undecided...`, `kill_at_the_verdict`, `a_successor_does_not_wait...` | Other outcomes or scenes, since a successor can now seal | As strict. Other tests still have all ranks end undecided |
| `a_retry_with_an_id...`, K16, K358, an empty etcd (K410) | They demand more, and narrower expected failures remain | Stricter |
| The node's fuzzer | Lost its extra `Get`, and draws three times as many | The same floor, and more kinds of frame |

## Still weaker than in 0.8

- **The simulation, in runs with drives:** each drive adds two blocks to a tiny node's memory and to what excuses `store_full`, no block is
  ever surely gone, and the last read-back takes 64 keys a call. **With coded slices,** memory at rest is checked against a range, so a
  small leak would pass there; `store/test_parts.py` checks for leaks. Each follows from its feature, and runs without them are as before.
- **Ranks that are apart get fewer seeds.** A seed's number chooses the layout. So they have a quarter of the seeds of tests that name no
  layout, and half of those of the long membership stories. Other seeds that were pinned for an old bug, as in `test_updates.py`, may have
  drifted like K404's. That was not checked.
- **Most tests of the engines, and of the bench,** now run only on one machine. Those of a frozen executor keep their ranks apart, and
  each engine has one more with a shared executor.
- **A verdict that follows a Valkey slot** is tested only with ranks apart, since the scene needs one rank to send alone.

## Deliberate breaks

The source was broken in 32 ways, one at a time, and the tests of that part were run: not all of CI, which might catch more.
Eighteen breaks failed a test. They included the order of a drive's syncs, removing a verdict before it is delivered, killing a keeper
but not its executor, a batch that overtakes a revocation, and a reader that does not check coded slices. Fourteen did not:

| Break | Now fails |
|---|---|
| A drive's damaged log is mended before its blocks are gone | `disk/test_drive_logs.py` |
| A failed write of that log counts as saved | The same |
| A listed node confirms a revocation once the drive that lacks it counts as sick | The same |
| A drive does not get earlier revocations | The same |
| Carried blocks ignore the budget | `disk/test_policy.py` |
| A handover does not wait for a drive that is opening | `disk/test_slow_handovers.py` |
| A node drops a coded block on a reader's word | `codec/test_replicas.py` |
| A coded answer to an abandoned reload is skipped by its plain size | The same |
| An epoch's verdicts are cleared before the epoch is | `executor/test_recovery.py` |
| A result waits for its node into the next epoch | `simulated/test_verdict_delivery.py` |
| A log that was read before a link opened counts for it | `transfer/test_log_exchange.py` |
| A process that wants a core counts as frozen | `executor/test_freezes.py` |
| No fix of K404 | `membership/test_races_in_a_drain.py` |
| A taker whose drive is behind does not slow the giver | Nothing. A giver now keeps a block until it is committed, and `test_slow_handovers.py` loses none without this |

## Found by reading

Each was shown by a test, and then fixed. `disk/test_tier.py` has them.

- **A drain or join could skip a whole drive that was well.** After three failed reads, only a successful one cleared its trouble.
  If none came for 10 s the drive counted as lost, and a handover did not scan it.
- **A drive that stayed behind its readers took ever more memory.** Ended fetches stayed in a queue that was read only when no urgent
  one waited: 1,439 after 10 s, and 8,550 after 60 s.

`membership/test_all_at_once.py` takes plain and coded slices on disks through a join, a withdrawal, kills and a drain. It found nothing.
