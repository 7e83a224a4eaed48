# What the fixes of 0.11 cost

Each [bug's file](bugs/README.md) has its own cost. These are the ones that a user may notice.

## Availability and room

| Fix | Cost |
|---|---|
| An earlier expiry reaches every write (K627) | While any node is away, a hit fails if its `expire_s` is below its tenant's longest (K810). Such offloads ask every node |
| Commands need proof (K626, K651, K682, K768, K787) | They exit with 1 more often. On Valkey they may wait for a snapshot |
| Bans wait for nodes that have left a list (K853) | After such a change, one `retire` or `erase` needs `--gone` |
| `drain --gone` asks the node first (K867) | It waits twice for a silent address |
| Moves evict nothing (K663) | A full node takes blocks later. A block that fits nowhere holds up a drain |
| Second copies are always found (K662, K763) | A miss of a tenant that has pairs asks more nodes |
| Quotas count open offloads (K754) | More fail as `store_full` |
| A match retains both homes (K766) | Twice the room for a shared prompt |
| Wipes trust no cache (K647, K709) | An erasure, and each start, read all of a data directory that is on a disk |
| A node keeps its clock (K638) | A restart no longer sets a wrong one right |
| Valkey logs every earlier expiry (K637) | Each takes an entry for good |
| Engines store only what they can vouch for (K624, K791, K793) | Servers with LoRA start empty, long `longrope` contexts share nothing, and three set-ups are refused |
| A restored node serves nothing banned (K6) | **If all nodes reboot and one stays away, all earlier blocks miss** until it is back or given up on. New ones are stored and served |
| An earlier expiry reaches absent nodes without limit (K541) | **A loss in place of a wrong answer,** in the cases that are left of K877. Otherwise seconds of misses, and up to 64 MiB in an executor or 32 MiB in a node |
| A date that is behind revives nothing (K638) | **The same:** K898, unless the date is set before the next reboot. Withheld blocks keep their room until then, and hold up a drain for an hour. Also one synced note a minute |
| Executors time a node's reboot (K638) | Two more fields in a greeting. The node's clock stays ahead of a date that is only slewed |
| A timed reboot counts once, whatever is slewed, and after an eviction too (K934 to K936, K939, K941) | A date that stays behind may need an executor at each reboot, and one whose own date is behind tells less. An executor keeps the time of each node that it has heard |
| The same on Valkey (K835) | While a server is away or reads its keys, hits fail for a tenant that has used a longer `expire_s`. An index in Lua lies beyond `maxmemory`. K883 is new |
| Plain links to etcd and Valkey are refused (K389) | A store with a secret needs TLS or a setting |
| Moves wait for sick drives (K857) | A drain with a dead drive never ends, until its node restarts without that drive |
| Moves count the drives' room (K839, K663) | Drives rewrite blocks beyond their budget |
| `retained` covers both copies (K876, K729) | A round trip between nodes for each renewal. The smaller rack is the limit |
| Nodes keep fork points and verdicts (K584, K181) | Up to two dials a second from each node, and two side files. `stored` comes up to 0.1 s later after a node's fault |
| Large pools are unmapped as calls end (K720) | Page faults, with over 6 GiB in small pages |
| A repeated key is bounded (K850) | Repeats beyond 64 fail |
| Debts on Valkey have no limit (K862) | **A loss in place of a wrong answer:** K877 now concerns Valkey too |
| An earlier expiry outlasts Valkey's crash (K860) | A call that shortens takes 1 to 2.5 s with an append-only file, and otherwise forks the server for a snapshot. It fails while a replica is away |
| Bans wait for Valkey's real sync (K917) | 1 s for each server with an append-only file |
| Debts are kept for each drive (K919, K925) | A node whose drive was replaced keeps them for good, and its own log may grow to twice the earlier limit |
| A drive that came after a drain is spared (K897) | So is one that only 0.10 has ever opened, if that has rewritten all of it since |
| A renewal waits for its write's verdict (K907) | Up to 0.25 s |
| A restored node's doubt lasts (K900, K920) | Two side files. After a kill during that doubt, blocks of the last 1 to 32 s that are only on a drive stay withheld |
| Only `kvpact upgrade` ends 0.10 (K851, K732) | A new store keeps the old formats, and admits nodes of 0.10, until that command. If it goes back, 0.10 holds its earlier blocks to no quota |
| A starved node is not sick (K270) | A call that opens a link to it waits up to 1.6 s longer, where it failed |
| A full data directory confirms nothing (K899) | `store_full` until a restart |
| A shared prompt is retained at both homes (K873) | One more round trip, and no retention while either is away |
| SGLang repeats a request's times (K909, K915) | A thread, and at least three calls for each request with an expiry |
| Media count by content (K904, K908) | Those with a `uuid` are hashed. Rendered features share no blocks with other endpoints |
| Bans count nodes that left a list (K853, K867) | `retire` and `erase` exit with 1 until such a node is named or given up with `--gone` |
| A node that has left a list is not refilled (K942) | **A loss in place of a wrong answer:** nor is one of an idle list once another has been used, until its replicas call again (K952) |
| Heirs hide no last copy (K940) | While one refills after a change of members, a miss in a store with pairs asks up to about eight nodes |
| Open reloads hear of Valkey's bans (K929) | `retire` and `erase` take 2.3 s longer there, and a reload of over 1.3 s one more round trip. One that a deadline or a fault ends after over 2 s may miss altogether |
| A lost erasure on Valkey spares new blocks (K930) | With tenants, one entry of the log for each start of a server |
| Valkey limits a key's repeats (K931) | Beyond 64 in one offload they fail as `store_full` |
| SGLang owes more pages (K924) | Up to 256 MiB a rank in a fault. Repeats may come half a minute late, and meanwhile retentions wait for no backups |
| A stalled connection is given up in time (K933) | A slow put bears a stall of 1.3 to 1.5 s, where it bore 1.5 to 1.7 |
| A rank wakes its stopped keeper (K412, K887) | An executor that a signal has stopped is replaced, even if its keepers were stopped too |
| A listed node starts with a whole quota (K928) | While another is down, a tenant with two copies can be over its quota for about 12 s after a restart |
| Nodes tell each other what they borrow of a quota (K492) | One more field in `AskOwed`, and each second a pass over the quotas on nodes with few second copies |
| A walk asks the homes of each map that it overlaps (K937) | Such a walk may take one more round |

Directories have format 9, and new drives version 3, once `kvpact upgrade` has run.

## Speed

`taskset -c 0-15 python -m benchmarks.targets 2MiB 64KiB 4KiB --only kvpact --repeats 1` ran on an idle 32-core AMD EPYC VM, on each commit in turn.
Each figure is one run's blocks a second, in its best shape. That load has no tenants, expiry, second copies or drives, so **the cost on those paths is not measured**.

| Slices | 451f76b (0.10) | 5c94cd99, with most of the fixes |
|---|---|---|
| 2 MiB | 1,296, 1,232, 1,296 | 1,483, 1,131, 1,255 |
| 64 KiB | 28,061, 33,599, 36,512 | 28,554 (over the budget), 28,681, 30,530 (over the budget) |
| 4 KiB | 74,925, 77,481, 75,700 | 88,663, 83,635, 76,260 |

On another such VM, with all the fixes:

| Slices | 451f76b (0.10) | 2bd91161 |
|---|---|---|
| 2 MiB | 997 (over the budget), 1,358 (over the budget), 923 | 1,047, 1,274, 1,235 |
| 64 KiB | 24,976, 27,558, 23,852 | 25,677 (over the budget), 33,341, 26,763 |

The medians at 64 KiB are 0.85 of 0.10's in the first table, and 1.07 in the second. So these runs cannot tell a cost of that size from noise.
Three of the six new runs at that size were over the budget, and none of 0.10's.

On a third, with the fixes of the second hand-in:

| Slices | 451f76b (0.10) | be1c1262 | Ratio of medians |
|---|---|---|---|
| 2 MiB | 1,299, 1,184, 1,268 | 1,234, 1,426, 1,303 (over the budget) | 1.03 |
| 64 KiB | 28,086, 28,890, 29,590 | 27,356 (over the budget), 27,716, 29,116 | 0.96 |
| 4 KiB | 75,430 (over the budget), 81,835, 86,364 | 73,718 (over the budget), 66,975 (over the budget), 81,634 | 0.90 |

On a fourth, with those of the third:

| Slices | 451f76b (0.10) | 77735bb9 | Ratio of medians |
|---|---|---|---|
| 2 MiB | 1,062, 1,125, 1,243 (over the budget) | 944, 1,114, 1,195 | 0.99 |
| 64 KiB | 25,440, 25,634, 27,846 | 30,217 (over the budget), 26,710, 28,478 (over the budget) | 1.11 |
| 4 KiB | 71,716, 82,133 (over the budget), 73,829 | 69,606 (over the budget), 76,304, 78,935 (over the budget) | 1.03 |

On a fifth, with all the fixes of the round:

| Slices | 451f76b (0.10) | 52d2db41 | Ratio of medians |
|---|---|---|---|
| 2 MiB | 1,033 (over the budget), 1,103 (over the budget), 1,281 | 1,120, 1,270, 1,216 (over the budget) | 1.10 |
| 64 KiB | 13,162 (over the budget), 25,719, 27,375 | 20,520, 28,174, 26,664 | 1.04 |
| 4 KiB | 58,594, 72,893, 77,353 | 58,789, 67,417 (over the budget), 74,194 | 0.92 |

The host withheld cores during the first run of each, and more in 0.10's.

A match of a new chat behind a viral prompt now takes 4.1 messages, and took 3.1 (K584).

## Checks that changed

An independent review read each of these, and accepted its last form.

| Check | Change | Why |
|---|---|---|
| `simulation/success.py`, `tests/retention/test_on_nodes.py`, `tests/simulated/test_unheard_nodes.py` | **Looser:** a hit that may shorten a block can fail while a node is away. So they do not catch K810 | They demanded a confirmation that was false |
| `simulation/quotas.py` | A node's bound allows for its second copies, and the store's total is bounded too | Equal parts were K667 |
| The story `stopped_leaver` | It waits for its cut to end, and has a second form | Since K782's fix the drain ends before the cut does |
| `tests/store/test_shelf.py` | A block that can never fit stays with its giver | It demanded that the only copy be deleted |
| `tests/disk/test_node.py` | Larger blocks fill memory, and a drive has five files | K572's fix keeps room for the smaller ones |
| `simulation/disks.py` | Stricter: a failed read excuses no miss. Its seeds now give other runs | K668 to K671 |
| Two tests of `drain` | Draining a dead node exits with 1 | K682 |
| Two tests of vLLM | They empty the store by an erasure | They relied on K660 |
| `tests/valkey/test_retirements.py` | One case keeps its old snapshot by a patch | `retire` now renews it |

These changed in the second hand-in. Those with (*) were not reviewed.

| Check | Change | Why |
|---|---|---|
| `simulation/excuses.py` | Stricter: an eviction excuses a miss only if the node was nearly full, or the tenant at its quota | K839 |
| The new scenario `absences` (*) | It has dates that are set back, drives that are out and full lists of debts. **Its judge excuses K877 and K545** | Those are open |
| `tests/disk/test_node.py` | One larger block fills memory, and a drive has more files | K572 |
| `tests/store/test_data_dir.py` | Another capacity no longer gives an empty node | K875 |
| `tests/retention/test_wrong_dates.py` | One test hides the clock's note | A restart no longer sets the clock back |
| `tests/membership/test_owed_expiries.py` | One of its tests has 4 blocks, and had 32 | With 32, offloads failed in its set-up. It caught three planted bugs |
| `tests/store/test_repeated_keys.py` | 16 keys 32 times, and not one 512 times. It still fails without K706's fix | K850 |
| Three tests of `erase` (*) | A replica connects first | K864 |
| `tests/client/test_viral_prompts.py` | Its count of questions leaves out one unanswered message for each match. The bound is the same, but the test would not notice if that message stopped | K584 |
| The story `lost_verdict` | It is new, and has `late_verdict`'s planted bug | In that story a trustee now brings the verdict (K181), so the bug did no harm |
| `tests/known_bugs/test_under_load.py` | Six cases have harder set-ups, and now show their bugs. About five others there, and six quick ones, are still expected to fail, and usually pass | They showed nothing |
| `tests/valkey/test_every_write.py`, after a migration | It waits until both ranks know the new owners. It had made sure of only one, and failed 6 of 160 runs | An offload fails if one executor is turned away by the old owner. That is K902 |
| Rigs beyond loopback | They set `KVPACT_TRUSTED_NETWORK` | K389 |

And these in the third.

| Check | Change | Why |
|---|---|---|
| `simulation/audit.py` | **Looser:** a pair need not be retained while a fault touches its own second node. Until the fourth hand-in, any node counted | Seed 1975, where that node is frozen. Since K876 it must agree |
| `simulation/retention.py` | A write's age goes by its stamp, and not by each exact key | Seeds 39966 and 44932, which pass on 451f76b with that change |
| The scenario `absences` (*) | Stricter: it excuses K877 only if the names were lost, and K898 only for 1 s after the date is set. Its seeds give other runs | Their fixes |
| `tests/store/test_full_file_system.py`, `tests/tenants/test_wipes_under_faults.py` | A write to a full disk is refused | They demanded K899 |
| `tests/valkey/test_every_write.py` (*) | Libraries may be listed, but no code is fetched | K903 |
| Three tests of last verdicts (*) | They wait for the vote before they pause its executor | One failed by that race |
| `tests/client/test_submit_time.py` | Six cases run on a shared core, and now show K31 | They passed |
| The bench's and the audit's pause of an executor with its keeper, and tests that pause both | [The executor must be replaced, and its keeper may live](bugs/K887-all-keepers-paused.md) | K887 |
| The bench's rule `blocked` | CPU time that the timer's ticks rule out is not the call's own | It [charged calls for a hypervisor's time](failures-by-chance.md) |
| The bench's and the audit's lost blocks | Stricter: a lost verdict excuses no exact key, whatever the map does and on Valkey too | X27 |
| `tests/simulated/test_unheard_nodes.py` | Stricter: its hits may fail only with an expiry, and only as `node_unhealthy` | K627 |
| The simulation's dates | They begin in 2027, and not in 1970. One planted bug's wrong date moved with them | Seed 33159 |

## What was run afterwards

- At 3e4bc446, the 500 new seeds from 50,000 on all passed.
- At 2bd91161, the 140 scripts of the bugs found in 0.10 ran once each. 129 passed. Nine showed their bugs, which are open: K584, K701, K707, K720, K721, K729, K732, K738 and K739.
  Those of K586 and K632 can no longer set their scenes. Mended copies had passed earlier, and were read by someone other than their authors.
- At that commit, an independent checker judged three replays of the public chat trace under faults. Those on a full store (8,939 operations) and with failing drives (8,552) broke no rule.
  The one with 8 ranks and slices of 2 MB (1,337, on four busy cores) had no wrong answer or loss. It had two polls of 1.1 and 2.3 ms, and one `store_full`, of a kind that 0.10 shows too and that is untraced.

Not checked:

- The tests of K789, K817, K819, K821 and K822 were not seen to fail without their fixes. K777's passes on 0.10 too. K775, K797 and K837 have no test of their own.
- No independent test ran against the last fixes: K824, K825, K828 to K833 and K838. Many others were only read by one.
- The simulation and the audit have learned few of the new faults.

At be1c1262, in the second hand-in:

- The 140 scripts ran once each, with `KVPACT_TRUSTED_NETWORK=1`. 136 passed, and K732's showed its bug. Three could not set their scenes: those of K586 and K632 as before,
  and `valkey/shortening_freezes_executor`, whose earlier expiry is no longer confirmed while a server takes no connections. That one has no mended copy.
- The same independent checker judged four replays of 135 s under faults: a full store, failing drives, a fixed list, and 8 ranks with slices of 2 MB, where it compared only 370 blocks.
  None had a wrong answer or a loss. The one with drives showed K901, and 14 late or failed calls on full cores, which are untraced.

Not checked in the second hand-in:

- The tests of K840, K859, K865, K889, K890, K892 and SGLang's half of K842 were not seen to fail without their fixes.
- The fixes of K896, K897 and the last form of K890 were read by an independent test, which only reran their scripts. Those of K545, K567, K572, K659, K707, K812, K836, K840 to K843, K864 to K866 and K888 were only read by one.
- No test reboots a machine. Copied files, or another boot id, stand in for that. The simulation does not know that a restored node withholds blocks.
- Of about 1,200 simulated runs, five failed. Seeds 184 and 561 are listed under K566. Seed 1975 retains nothing while the pair's second is frozen, which is K876's cost.
  Seeds 12 and 82 of `--scenario mixed` look like K810 and K492. With the settings of K531's test, seeds 32 and 469 fail too.
- The arguments of K164, K358, K752 and K883 have had no review.

In the third hand-in, an independent checker judged 20 loads under faults on 7a8e2899, so before that hand-in's fixes: 74,624 operations, with Valkey, wiping, shares and budgets too.
It saw no wrong byte, no disagreement, and nothing served after a ban or an expiry. It left many rows of the promises out. After the executor's fixes it passed one load of 3,107 operations, and flagged late and failed calls in another, on shared cores.

Not checked in the third hand-in:

- That checker twice saw a tenant well over its quota, a slow node in use for 7.4 s, and drives that wrote 4.2 times their budget under restarts. None of that is traced.
- The test of K862 was not run without its fix. An earlier form had failed as expected. Those of K840, K859, K865 and K898 were seen to fail without theirs, and so were three of K851's four cases.
- No independent test saw the fixes of K923 and K925. Those of K571, K653, K751, K862, K871, K902, K907, K915 and K920 were only read by one.
- The arguments of K6, K550, K853 and part of K867 do not close those bugs, since the default there still hits.
- Seeds 184, 561 and 700143 fail as K566 does, and `--scenario mixed` 82 is K492. The flaws behind seeds 28421, 33159 and 39608 remain, though those seeds passed at 7a8e2899.
- etcd 3.5 was not to be had, and vLLM 0.36 cannot generate on a CPU.

In the fourth hand-in, an independent checker judged nine loads under faults on 15ec0198 (107,000 calls), and four with that hand-in's fixes for kvpact's nodes (43,000).
It saw no wrong answer. The later runs also had K887's second attempt. One of them flagged slow nodes on shared cores, and the checker then missed one of 17 planted faults, a shortened expiry.

Not checked in the fourth hand-in:

- Its fixes were not timed. No independent test saw those of K638, K853, K867, K898 and K927, or the tests that they changed.
- Only the scripts of the cluster, the operator and the tenants ran again, at 13bf9099. K732's still exits with 1.
- Untraced, each seen once: three reads of retained pairs missed after two racks failed 14 s apart; drains took a minute or more on full cores; an offload of 16 MiB blocks made no second copy; an erasure during a join exited with 1; 143 blocks lacked a second copy 50 s after a change of capacity; two odd `vllm_xargs` gave HTTP 500.
- The tests of K789, K817, K821, K822, K889, K890 and SGLang's half of K842 have now been seen to fail without their fixes, and K775, K797 and K837 have their own. Those of K819, K862 and K892 were seen to later.

In the fifth hand-in, the whole CI passed on a7d3619f. One line of `Pairs.owes` and three tests came after it, and the whole CI did not run again.

- The independent checker ran on 21eee361, before these fixes. It caught 19 of 19 planted faults, saw no wrong answer, and found K937 and K940. The README's commands worked there, from a clone and from a wheel.
- No independent test saw K951's fix, or the last changes for K492, K929 and K942.
- The scripts of 0.10's bugs did not all run again. Mended copies of three pass, without a review. K632's cannot set its scene, since a server's expiry now reaches its hits.
- Four tests of Valkey failed on busy cores. Three had races and were replaced, and the fourth was given two cores. A review accepted them.
- vLLM chose kernels for AMX that the tests do not build, so their copy of it no longer looks for AMX.
- Untraced: on a saturated link to Valkey, an offload behind a long reload failed as `node_unhealthy`. In one full store, 1,900 blocks lacked a copy 35 s after a join.
