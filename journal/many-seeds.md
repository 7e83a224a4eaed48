# Many seeds for release 0.10

**The question.** What fails in 100,000 default seeds? Before this, under 500 had run tenants, retention, expiry and two copies together.

We ran 46,507, on 10 to 22 cores of a machine that also had to be quiet for other runs. 100,000 would have taken about 33 core-hours.
Each batch ran on a copy of the newest commit, so that fixes were tested as they came. 139 failed, and 3 of 1,100 in etcd. None was served a wrong, revoked or expired block. Three bugs lost a stored block, and were fixed.

## Making seeds cheaper

Each figure is the CPU time of seeds 1000 to 1011, from runs that were made side by side.

| Tried | Before | After | |
|---|---|---|---|
| Debian's Python 3.11, in place of a build without profile-guided optimization | 11.9 s | 10.2 s | Used. The traces are the same |
| conda-forge's 3.11, in place of Debian's | 10.0 s | 10.4 s | |
| mimalloc as Python's allocator | 14.1 s | 15.8 s | |

We expected a hot spot in the checks, and found none: no function has 2% of the time, and the collector is already off during a run.
Two thirds go to the turns of nodes and executors. `mixed` has a third of the seeds and over half of the time. So no code was changed for speed.

## Causes

Seeds in bold were traced. The others are sorted by their message, and for K566 by a drive's fault, so a few may have another cause.
A seed fails only at [its batch's commit](#batches), and perhaps near it: any change to what is sent shifts all later draws.

| Id | State | Cause | Count | Seeds |
|---|---|---|---|---|
| K565 | Fixed | **A loss.** [A failed commit](bugs/K565-failed-commit-of-a-second-copy.md) cost blocks that a drive had saved before | 1 | **136** |
| K574 | Fixed | **A loss.** When one write of an offload expired before the verdict, the node dropped all its others. They were reported `stored` | 2 | **17028**, **18656** |
| K570 | Fixed | **A false `retained`.** A second copy answered for an owner that had just evicted the block | 4 | **7482**, **9391**, **10863**, **11940** |
| K575 | Fixed | **A node that hung for good.** A reload kept giving up on a hung drive, while its block was listed on another | 2 | **10939**, **20139** |
| K532 | Fixed | An offload with an expiry failed a hit that was evicted during the call | 26 | 150, 876, 1102, 1178, 1218, 1376, 1384, 1457, 1492, 1667, 2162, 2186, 2222, 2819, 2831, 3055, 3671, 3999, 4431, 4497, 5196, 5229, 5610, 5653, 5675, 5823 |
| K568 | Fixed | A tenant stayed over its quota once its retention had ended | 1 | **755** |
| K569 | Fixed | A node spun while its drive was opening | 1 | **1563** |
| K573 | Fixed | A date before 1970, which a frozen simulated clock can reach, crashed a write to a drive | 1 | **13058** |
| K576 | Open | **A loss.** A second copy that never heard its verdict is not given back to an owner that returns empty | 1 | **20294** |
| K572 | Open | A retained block on a drive misses for a while, since memory has no room to read it into | 7 | **12104**, 16823, **21499**, 24201, 32657, 45290, 45459 |
| K566 | Open | A sick drive fails an offload that shortens an expiry | 44 | **184**, **561**, **636**, 1326, 1856, 2622, 4154, **4530**, 7628, 7869, 8577, 9574, 11023, 14384, **14496**, 15768, 18112, 18534, 19644, **20173**, 21386, 22954, 24161, 24185, 24823, 25243, 26626, 27958, 28038, 30154, 30513, 31484, 31720, 33373, 33557, 34335, 35928, 36163, 36709, 37370, 41175, 42667, 42980, 43446 |
| K393 | Open | A call takes just over 2 s. These include K531 and K546 | 20 | 1015, 1292, 2671, 5472, **5905**, 6330, 9321, 9527, 13853, 14859, 14969, 16846, 21547, 22095, 29073, 32175, 42487, 43307, 44250, 45358 |
| K377 | Open | An offload fails as `rival_write` with no fault. These include K526 | 5 | 4370, 12282, 23607, 23648, 42410 |
| K567 | Open | A second that stood in for another never hears the verdict | 3 | **423**, **6447**, 7901 |
| K577 | Open | A second copy is sent again and again to a node at its quota | 3 | **17265**, **19129**, 41643 |
| K571 | Open | A refilling node's miss waits for lossy seconds | 2 | **10818**, 14901 |
| K270 | Open | A node that is short of a core is taken for sick | 2 | **21631**, **40008** |
|  | Check corrected | The block had rightly expired | 2 | **4675**, **18769** |
|  | Check corrected | In etcd: the scaled-down store counted its regulars as a crowd | 3 | **211**, **378**, **388** |
|  | Check left as it is | A flaw of the simulation ([see below](#changes-to-the-checks)) | 5 | **28421**, **33159**, **39608**, **39966**, **44932** |
|  | Open, with no test | A tenant is a little over its quota on a drive for about 1 s in every 10. Seemingly blocks that only memory can retain are written again and again | 6 | **19076**, **32688**, **35775**, **38997**, **42468**, **43593** |
|  | Open, with no test | An offload of two copies with an expiry ends 23 ms after its deadline | 1 | 45767 |

## What we decided

- **K574.** We first looked for an eviction, and found that the write had never been published. The node kept the rule that no revoked write is in doubt by ending the whole offload, which
  was right while only whole offloads were revoked. Taking single writes out would have meant splitting saved ones. So they now stay, and reads and the verdict pass over them.
- **K570.** A second still answers `retained` while the owner is away. It no longer does for an owner that has said that it lacks the block.
- **K575** showed as a seed that never ended, so a long run needs a limit on each seed's CPU time. K565's fix may be what let the block move to the other drive.
- **K576 stays open.** It needs a replica's death between two messages, and the loss of a node. The second would have to hand over writes in doubt, and the owner could not tell
  those from failed ones that it has already dropped. That was too large a change for the last hours before a release.
- **K566 stays open.** On a fixed list a sick drive may be all that a reboot leaves, and would bring the block back without its earlier time. A visible failure is the lesser evil.
- **K270 has a new form.** In both seeds the starved node was judged far slower than the others, by the trials that 0.10 added. Its test stages only the old form.
- **K526 and K531 are rarer, but not gone.** At 4872393, seeds 150 and 23648 fail an offload of two copies as `rival_write` in a run with no fault. Seed 14969 waits 2.09 s.
- **K567** could be fixed by sending such verdicts to all nodes, at the moment when a rack has just been lost. One stray copy costs less.

## Changes to the checks

| Check | Change | Why |
|---|---|---|
| Quotas | New: at rest, each tenant's blocks are counted in memory and on drives. It draws nothing. The stories in etcd do not have it | It showed K568 in 15 of 120 seeds with small quotas and much retention |
| A match finds the whole prefix | A write whose node has died may still explain a short match, if it had two copies and expired or was erased afterwards | Seed 4675. Its second copy had come back |
| Retained blocks hit | An expiry of under 10 ms no longer counts as earlier than its own call | Seed 18769 |
| A large store in etcd | It is a crowd from 8 records on, and not from 7 | Up to 7 nodes are regulars there. In a real store 16 regulars are far from a crowd of 65. A crowd's records last 8 s and not 2, so failovers were late |

These seeds failed by a flaw of the simulation. Those of 39966, 44932 and 33159 were [mended for 0.11](costs-0.11.md#checks-that-changed), and 39608 is now [a bug](bugs/K950-opening-replica-refuses-for-another-node.md).
28421's flaw stays, since mending it would widen an excuse: only the second had that renewal, and a backup may lose what came after it. `tests/simulated/test_found_by_seeds.py` stages the last three.

- 28421: a second node promised a retention and was then put back to a backup. The check excuses that only for the first.
- 39966, 44932: a block had rightly expired. The check lost track of that, since the write had two different exact keys.
- 39608: a replica had just opened, and the one node that it was using died. It refused a call while it was not ready.
- 33159: freezes took a node's date to before 1970, where every write counts as retained. Simulated dates should begin later.

## Batches

The last fix is in 026ce1f. After it, two source files were only split. Of the 107 seeds that had failed before it, 37 still do, each in a way that is listed above.

| Commit | Seeds | Count | Failed |
|---|---|---|---|
| 3ad1a6f | 0-1999 | 2,000 | 136, 150, 184, 423, 561, 636, 755, 876, 1015, 1102, 1178, 1218, 1292, 1326, 1376, 1384, 1457, 1492, 1563, 1667, 1856 |
| 000f370 | 0-199 in etcd | 200 |  |
| aa73295 | 2000-3999 | 2,000 | 2162, 2186, 2222, 2622, 2671, 2819, 2831, 3055, 3671, 3999 |
| 34814ca | 4000-5999 | 2,000 | 4154, 4370, 4431, 4497, 4530, 4675, 5196, 5229, 5472, 5610, 5653, 5675, 5823, 5905 |
| 665643f | 6000-7999 | 2,000 | 6330, 6447, 7482, 7628, 7869, 7901 |
| aa44e04 | 200-499 in etcd | 300 | 211, 378, 388 |
| 2d8c9fd | 8000-9999 | 2,000 | 8577, 9321, 9391, 9527, 9574 |
| e6e0f4f | 10000-11999 | 2,000 | 10818, 10863, 10939, 11023, 11940 |
| 09ffde7 | 12000-13999 | 2,000 | 12104, 12282, 13058, 13853 |
| baa9141 | 14000-15999 | 2,000 | 14384, 14496, 14859, 14901, 14969, 15768 |
| 4db61c8 | 500-799 in etcd | 300 |  |
| 45cadd6 | 16000-17999 | 2,000 | 16823, 16846, 17028, 17265 |
| 45cadd6 | 18000-19999 | 2,000 | 18112, 18534, 18656, 18769, 19076, 19129, 19644 |
| 45cadd6 | 20000-21999 | 2,000 | 20139, 20173, 20294, 21386, 21499, 21547, 21631 |
| 87dd630 | 22000-23999 | 2,000 | 22095, 22954, 23607, 23648 |
| b00e17e | 24000-25999 | 2,000 | 24161, 24185, 24201, 24823, 25243 |
| 1a28fc9 | 26000-27999 | 2,000 | 26626, 27958 |
| 1a28fc9 | 28000-29999 | 2,000 | 28038, 28421, 29073 |
| 1a28fc9 | 30000-31999 | 2,000 | 30154, 30513, 31484, 31720 |
| 026ce1f | 32000-33999 | 2,000 | 32175, 32657, 32688, 33159, 33373, 33557 |
| 026ce1f | 34000-35999 | 2,000 | 34335, 35775, 35928 |
| 4872393 | Those that had failed | 107 | 150, 184, 561, 1326, 1856, 4154, 4530, 5905, 7869, 8577, 9574, 11023, 13853, 14384, 14969, 15768, 18112, 18534, 19076, 19644, 20173, 21499, 22095, 23607, 23648, 24161, 24185, 24823, 26626, 27958, 28038, 28421, 29073, 30154, 30513, 31484, 31720 |
| 4872393 | Those that had failed in etcd | 3 |  |
| 4872393 | 800-1099 in etcd | 300 |  |
| 4872393 | 36000-37999 | 2,000 | 36163, 36709, 37370 |
| a8b08f3 | 38000-39999 | 2,000 | 38997, 39608, 39966 |
| a8b08f3 | 40000-41999 | 2,000 | 40008, 41175, 41643 |
| 9309312 | 42000-43999 | 2,000 | 42410, 42468, 42487, 42667, 42980, 43307, 43446, 43593 |
| 9309312 | 44000-45999 | 2,000 | 44250, 44932, 45290, 45358, 45459, 45767 |
| 00322e1 | 46000-46506 | 507 |  |

## Seeds for 0.11

Seeds 900000 to 902849 ran on c444e420, which still had two wider excuses that were then taken back. Seven of the 2,850 failed. None was served a wrong, revoked or expired block.

| Seed | Check | Cause |
|---|---|---|
| 902477, 902674 | Work succeeds | K566, going by a drive's fault during the call |
| 901705, 902300 | Calls end in 2 s | K393: waits add up to 2.05 s past a sick drive, and to 2.08 s past a frozen node. Only the last wait of each is traced. The first seed fails on 21eee361 too |
| 901899 | Quota | A node has six times its part in memory a minute after the only fault, none of it retained. Most are pairs, and it is still sending copies. That is K953. It fails on 21eee361 too |
| 900007 | Retained | The prompt had a copy on a node that the replica could not reach, so the call did not report it as retained. It was. The check does not count that node among the call's |
| 901258 | A match finds the prefix | The block had rightly expired. The check does not know of copies that one node makes on another |

## Seeds for 0.12

They had four cores of a busy machine. [The checks of the new rules](checks-0.12.md) say what the failures in the first rows led to.

| Code | Seeds | Count | Failed |
|---|---|---|---|
| Drafts of the rule for clocks | `mixed`, 100000-100399 | 400 | 100279 |
| The same | `clocks`, 0-699 and 1000-1199 | 900 | 232, 1162 |
| The same | `mixed_planned`, 1000-1059 | 60 | 1013 |
| A draft of the rule for bans | `foreign_bans`, 0-599 | 600 | |
| a186d7dd, with no late hit excused | `clocks`, 2000-2399 | 400 | 2093, 2388 |
| The same | 910000-910499 | 500 | 910289 |
| ca828762 | `clocks`, 2000-2399 | 400 | |
| 533cbb90 | 911000-911499 | 500 | 911061 |
| cbd8e199 | 2000-2089 in etcd | 90 | |
| 8e3b8cfe | 912000-912599 | 600 | 912037, 912042 |
| 7b492e60 | 913000-913799 | 800 | 913265, 913266 |
| 7b492e60 | `mixed_storm`, 3000-3039 | 40 | |

| Seed | Check | Cause |
|---|---|---|
| 100279, 911061, 913266 | Retained | As 900007: the prompt's other copy was on a node that was dead or cut off, which the check does not count among the call's |
| 910289 | Calls end in 2 s | K393, as it seems: an offload with a retention was still open after 2.004 s, while its replica was cut from a node. Its waits were not traced one by one |
| 912037, 913265 | Quota | A tenant ends 32 KiB, or 512 bytes, over its quota on drives, in a run with pairs, though each node is within its own part. That looks like what [K492](bugs/K492-quota-in-a-handover.md) leaves of a mix of one and two copies. Neither was traced further |
| 912042 | Work succeeds | A dead replica's write kept a rival out 18 s later, but only 4 s after its node had thawed from a freeze of 14 s. Promise 6 allows 10 s from then. The check counts the frozen time too, and was left as it is |
| 1162 | Saved means readable | A flaw of the new check. A date was 0.6 s behind at the write and 0.6 s ahead at the read, and it allowed for only one of those |
| `last_map`, about 1 in 60 | Recovery | A flaw of that story. etcd went down between a commit and its reply, so no node knew the last map. The story now waits until one does |
