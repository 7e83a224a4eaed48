# Changed tests of 0.13

An independent review of the tests, checkers and simulations that changed after aeda2901. It asked whether each old one was wrong or of a rule that has changed, whether its replacement is as strict,
and whether a new test can fail by chance. It is a reading of the diffs; only what says so was run. Changes that only follow an interface, or only add cases, are not listed.

## The checkers

| Checker | Change | Verdict |
|---|---|---|
| A late hit | Two wrong machines excused one for the whole run. Now at least half of that call's machines must be wrong during it | Stricter |
| A retained block that is evicted, or not retained | Any earlier fault of a drive excused it, and so did a node's death. Now its own node's drive must be sick, or damaged | Stricter |
| An expiring block that misses, or fails as `clock`, for lack of witnesses | A new excuse | Allowed, since [the rule has changed](fresh-dates.md). **It is wider than that rule:** a fault of the caller's own rank that lasts over 0.3 s counts as the loss of all nodes, until 10 s after it. At first any fault did |
| An offload with no expiry that fails as `clock` | A new excuse, if any of its blocks ever has an expiring write | **Looser than 0.12's promise 7, and not necessary:** the offload could store the block anew. It is now listed as K1311. The excuse stays |
| A miss on a node that withholds | A new excuse. Simulated nodes had no seals before, and never withheld | At first any second fault was enough. Now one must touch the reader's ranks, or leave no whole log in reach. **That is still looser than promise 2,** by the open bugs K1200 and K1352. In a large or hasty store it also excuses any miss in the second before the node is vouched for |
| How long a retention may last | Each restore may add the whole run's length, since the timer goes on from the backup's note | Wider than needed where the boot is the same. It can excuse a full node, but no miss and no late hit |
| Recovery, in a store of over 16 nodes | A probe has a block for each node, or is aimed at one that is still awaited | As strict: every node must store one within the same 10 s |
| The new scenario `restores` | It makes no offloads under the retired generation | **Narrowed to pass,** which its comment says. The bug that they show is listed as K1333, with a test |
| Three planted bugs of the store date | They also switch the witnesses off | As strict. A wrong guess alone now breaks nothing |
| The planted bug by which a node keeps a step of its date to itself | Deleted, since no seed catches it | Right, but the code stayed and had no test: 87 simulated tests of dates passed without it. It has one now |
| The planted bug by which a drive forgets an expiry | It forgets the date too | Weaker, as it must be: either end alone hides the write |

## The fixture for stalls

It cannot hide a wrong answer that a test has looked for. It excuses no exception, ranks that disagree raise one, and it skips only in `expect`, which comes last. A skip does leave the rest of its test unrun.
`ok` would leave the bytes of a partial reload unchecked, and no test gives it one. A process that hangs or hogs its core cannot delay a probe.

It is slightly looser than promise 7, in two ways. It takes 0.8 s for "about a second", which is where [K606](../docs/known-issues.md) begins. And a stall of any of the test's cores counts, whether or not one of its processes was there.
It is stricter in one: a stall just before a call excuses nothing, though a node may still count as sick.

## Tests that were replaced or deleted

| Tests | Verdict |
|---|---|
| Seven tests of owed verdicts and withdrawals | **Lost by mistake,** when K1186's test was written over their file. Restored, and they pass |
| Running programs of 0.11 beside this release | Withdrawn. A test requires the refusal, and what 0.11 stored is still made by its real programs |
| A moved node is not read, and a twin exits, before an upgrade | Reversed. Only replicas of 0.11 needed either. The twin's test now also requires all blocks |
| The votes for the store date | Rewritten for the new rule, and stricter: 300 seeds require that no reading is behind. Votes of processes that name one machine are gone with their code |
| Expiring blocks hit though all other machines are away | Reversed, as the rule is. It pinned K1164. The replacement requires that lasting blocks still hit |
| The first offload after a pause fails | Stricter: it must succeed |
| A timer's gap; a timer that is behind vouches for no earlier time | Gone with their code. The replacements require that no date vouches |
| A drain does not wait for a silent member, in two tests | They pinned K1293's cause. The replacements bound what waits, and require the drain to end |
| The table of weights | Two rows pinned K1294 and K1204, and two were for 0.11. Each rule that remains has its row |
| More memory earns nothing | It asserted before the node had weighed itself. It now waits for that, and so judges more |
| Media names, on mocks | Moved to vLLM's real classes, with more cases |
| Two releases share an engine's blocks | Same assertions. The test now makes vLLM's record fit the files that our install edits, so it shows this for unedited installs only |
| A dead node that misses the upgrade from an early release costs only its own blocks | **Weaker, as the rule is.** It pinned K1297: such files may be a backup. All blocks must now miss, `kvpact status` must name the node, and all must hit once it is back. The old assertions hold once it is given up on |
| K1, K16, K27, K31, K36, K164, K181, K470, K606, K709 | Stricter: only the promised line counts as the bug. K1's first test now has both ranks call at once, and still shows it |
| Runs under real load | **Looser:** a `kvpact bench` that crashes with no output is now skipped, where it failed |
| K932 | Its expected failure passes, and also requires that the node is used once it is upgraded |

## Tests that became expected failures, or weaker ones

| Test | Verdict |
|---|---|
| One whole log is enough though a node has never run | **A regression,** listed as K1352. A test with a dead node has its place, which is less |
| A rank that is short of descriptors blames no node | Listed as K1330. It is **probably a regression,** since ranks of 0.12 sought logs only for nodes that withheld. The case that passes now waits 30 s first |
| A slow node beside 16 ranks on one machine | Listed as K1336, for that node's own transfers only. Its seed was drawn anew, and 4 of 10 seeds failed before that too. The other limits still hold |
| Seed 9 of `nuisance` | It showed K1332, which is fixed. The seed passes again |
| K953, which was a strict expected failure | **Looser.** Its seed draws another run, so no test shows that bug |

## Failures by chance

No new test asserts nothing. These made a call once, outside the fixture, and now use it: an offload's age, K1363, two of a strange etcd, and those of restored machines. The router's test asked the fixture
before its call had ended, which would have raised after any stall. K1354's took a failed scene for its bug.

Prompts that are made as older tests make them still offload once, and so do the engines' rigs. `kvpact status` and the bans of a few new tests are run once too.

## The arguments that no fix exists

| Argument | Verdict |
|---|---|
| [K1158](late-and-paused-ranks.md): a paused rank reports hits after a ban | It holds. Its first half needs a rank that has already reported, so a check could still narrow the window where none has. But a rank can be paused after any check, so none can close it |
| [K1166](fresh-dates.md): a lone machine's date | It holds. Both runs look the same, and promise 2 needs a hit in one |
| K1198: one of two dates is ahead | It holds, in that no rule is right in both runs. Neither has most dates right, so promise 9 does not force the miss. It is the safe choice |
| K1266: a date that is under 1 s off hides a block that much sooner | **It holds only for two machines.** Simulated with five nodes that were all right, a writer 0.9 s behind lost 0.9 s of each life. Asking one more machine would outvote it |
| K1266: expiring work needs half of the machines | It holds for a read, and for an offload with an expiry. To one machine, the silence of all others looks like its own pause. It does not cover K1311 |
| [A rank cannot vouch](whole-logs-and-old-writes.md) | It holds while a ban may succeed without reaching the ranks. It does not rule out a lease, by which a node that has just started confirms no ban for some minutes. That would delay bans and rest on clocks again, and was not tried |

## Changed after this review

Nobody but their authors has checked these.

| Test | Change |
|---|---|
| Seed 101 of the scenario `starved` | It passed until a late change redrew its run. Its trace shows K1331, so it is now that bug's strict expected failure. Seeds 100 and 102 must still pass |
| `test_a_slow_node_costs_no_more_than_a_stopped_one_whatever_the_seed` | No longer strict: its 12 seeds now pass, though nothing was done about K29 |
| K31's tests | Not strict, as in 0.12, since one passed by chance |
| The count of a drive's files | 11 and not 9, for its two new notes |
