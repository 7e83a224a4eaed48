# The state of release 0.12

**Hand-in 4 of 4. CI refused 1 to 3, and [their code is lost](lost-designs.md), so this began again at 0.11.**
Met: wrong answers 14 to 3, losses 16 to 7, K957-K965, K967-K969, K972, K974 fixed; README under 9,000 bytes; roll from 0.11; far store 90% on time at 20 ms; independent check found no wrong answer or loss.
Missed: Valkey 1.4x of 2 (4 KiB 0.6x); 48 VMs 78-82% of reloads on time, of 99%; lost rack 76% and power cut 20-25% hit on time there; CI 19 minutes, of 15; inbound loss (K966).
Not tried: lanes, `one-node`, first-token targets, declining, `plan`, `drain --within`, hybrid models, second store, the main path's boundary, 192 nodes.

Four of the eleven wrong answers that ended are withdrawn with their promise, not fixed: K541, K938, K860 and K924.

## The round's targets

| Target | Result | Figure |
|---|---|---|
| An expiry never changes; only a timer deletes; a reader obeys every ban | Met | [Expiry](fixed-expiries.md), [clocks](timer-and-store-date.md), [bans](foreign-bans.md) |
| K929, K550, K918, K698, K882, K926, K861; K957 to K964, K974 | Met | K882 is only simulated. K962 makes a drive that takes over 30 minutes to come round write expired room twice, so a busy one can pay |
| The six bugs that were said to have no fix | Partly met | [Four arguments hold, with parts left over. K16 and K873 are trades](unfixable-bugs-reviewed.md) |
| One attempt each at K15, K396, K358, K748 | Met | All stay open. K358 is narrower, and its attempt found K1006 |
| About 3,000 lines go | Missed | The source is as long as it was. Neighbours of 0.11, the clocks and the other fixes took what the debts had |
| Old stores open whole, and one rolls from 0.11 under load | Met | [Stores of 0.11](stores-of-0.11.md). On Valkey, untagged blocks of 0.9 need a setting |
| CI in 15 minutes, three times; timed tests alone; SGLang 1.0.2 | Missed; not tried; not tried | 19 minutes |
| A README of under 9,000 bytes | Met | Its first-token figure is of an earlier release |
| Delete what serves only 0.9 and 0.10 | Partly met | Untagged links and three tests of levels are left |
| One interface to the store, and one core of a node | Not tried | |
| `one-node`: 1,770 blocks a second, agents, a peak of 5,000 | Not tried | The row does not exist |
| Short reloads 99% on time on full links, with jitter, and under overload | Not tried | 76% simulated (K605) |
| A store 20 ms away: 90% hit on time. At 80 ms: all stored | Met, in one run each | [90% and 100%](far-paths.md) |
| Times Valkey: 2, 2, 1.5 and level | Missed | [1.39, 1.35, 1.08 and 0.61](figures-0.12.md) |
| 95% of bare sockets, with the store on its own cores | Not tried | 62% with shared cores |
| First tokens through the engines, and receipts | Not tried | K968, K969 and K972 are fixed. K970, K971, K973 and K975 are open |
| Declining, one learned table, `kvpact plan` | Not tried | |
| A lost rack: 98% of calm | Missed | 86.4% against 96.2% over the whole run, among 24 nodes |
| A power cut: 95% | Missed | 20-25% hit on time over the fault, on VMs |
| A dead node's mates within a fifth of the others | Met, by blocks and in one run | [1,488-1,664 against 1,552-1,968](absent-nodes-share.md) |
| Inbound loss: 95% | Missed | 63-71%. A fix reached 89%, failed a seed, and lies in experiments/ |
| Unequal nodes, `drain --within`, 1,000 nodes | Not tried | |
| Hybrid models, other layouts, a second store | Not tried | |
| An independent check with everything on | Met, with one find | [No wrong answer or loss](independent-check-0.12.md). One offload on Valkey failed with no fault (K1046) |
| New seeds | Partly met | [6 of 2,400 failed](many-seeds.md), none by a wrong answer or a loss. Not all were traced to the end |
| A soak of 30 minutes | Partly met | Nothing failed. Nodes [still grew by 0.6 MiB a minute](bugs/README.md) (K25) |
| 48 VMs: 99% on time, and no broken promise. Then 192 | Missed; not tried | [78-82%](fleet-0.12.md) |
| Against 1fe38c64 and 18f3856 | Met | 0.93 to 1.11 times, and 1.10 times |
| Every figure again, beside the newest peers | Partly met | The tables of faults and of the adapters are still of 0.10. LMCache and newer peers did not run |
| A newcomer's path | Met | [It all worked](newcomers-path-0.12.md) |
| Each open bug has a test and a line | Partly met | K748 has no test |

## What has had little testing

- **Relocations** (K882) and **hits on a rank's own machine** (K996): mostly or only simulated.
- **Wipes of expired bytes:** not at real size, and their cost on a real drive is unmeasured. The real test cuts 45 minutes to 2 s.
- **Old debts:** emptying a log by a horizon, and a blanket over writes in doubt. A debt that comes late can end a later write early, if that is only on a drive.
- **Beside replicas of 0.11 on Valkey:** their search by name [misses some new writes](fixed-expiries-on-valkey.md).
- **Foreign bans** have no Spin model, and their filter's CPU is unmeasured.
- **Paths' own round trips** (K965): 0-0.2% of turns on equal paths see a false detour. It may be why [a power cut sheds for longer](fleet-0.12.md#what-they-show).
- **An absent node's share** (K967): a run now lies in two groups more often, which was not measured under overload.
- **The engines:** the tests of K969 and SGLang's new ones were not seen to fail without their changes. Some ran 10 times on crowded cores, not 20.
- **The restart after a full directory** (K926) has not run on ZFS or btrfs.
- `slow_node(8, 10, seed, settling_s=10)` breaks the bound of 2 s by up to 0.1 s in three of six seeds (K29). The pinned seed is not among them.
