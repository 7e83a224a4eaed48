# Changed tests of 0.12

A review of the tests, checkers and simulations that changed after 1fe38c64, by someone who changed none of them. It asked whether each replacement is as strict, whether cases went unannounced,
and whether a new test can fail by chance on a starved machine. It is a reading of the diffs; only what says so was run. Changes that only follow an interface, or only add cases, are not listed.

## The checkers

| Checker | Change | Verdict |
|---|---|---|
| The simulation, the audit | A write may end early only by its own `expire_s`. Before, any later offload of its block excused a miss | Stricter |
| The same | `outlasts` is no failure | As strict: two new rules require that a longer write exists, and that no call is ok for one. Planted bugs trip each |
| `absences` | Its excuses for K877, K545 and withheld blocks are gone, and every offload must succeed | Stricter |
| The simulation | No excuse for a shortening that needs an absent node | Stricter |
| The simulation | One wrong machine excused a hit up to 1.5 s late, for the whole run | **Looser than promise 9, and narrowed.** With 0.05 s, 136 of 137 seeds passed, and the other was not late. Its author then took the excuse out, and 2 of 400 seeds showed a real hole: an executor whose clocks are slewed forward. A write may still end up to 1 s early, which is how far dates can differ and agree |
| The simulation | `clock`, and a miss, while the store date is in doubt | New excuses, which docs/retention.md states. A fault alone does not excuse `clock` |
| The simulation | `cancelled` for an offload that meets an erasure | New, and allowed: such an offload "may fail, be erased or stay" |
| The audit | A replica of 0.11 may get `store_full` after the upgrade, only where a longer write exists. It lost its excuses for expiring and paired blocks | Stricter on the whole |
| `assert_caught` | A `KeyError` under a planted bug is a breakdown | As strict: it still does not count as a catch |

## Tests that were replaced or deleted

| Tests | Verdict |
|---|---|
| Those that pinned "the earlier holds", on nodes, on Valkey and in both engines | As strict. Each replacement requires `outlasts`, and that the block still hits after the shorter time |
| Debts, bills, blankets, lives, the census, and making horizons | Gone with their code. What 0.11 left behind is tested with its real programs |
| A late debt spares a later write; a debt is paid once; a drive is owed too many | **Cut, although `migrations/expiries.py` still does all three, and since restored.** A later write that is only on a drive, or is made soon after a reboot, is [no longer spared](stores-of-0.11.md) |
| `Dates`, timed reboots, and withholding after a reboot | Gone with their code. K638 and K898 now require the right answer on real processes, and the time namespace is still tested |
| A taker whose clock is past a copy's end refuses it | It pinned K545. The replacement requires the time and the date to survive, with the taker ahead and behind |
| A piece that is held up adds no time | Weaker for the timer, which now may gain that delay. The date must stay, and hides the write in time |
| K890: all blocks hit beside a lent node | Weaker, as the rule is. The replacement requires that none is destroyed, and that all hit once the node is emptied |
| Programs of 0.9 and 0.10 beside this release; untagged slices and plain links that 0.10 had used | Withdrawn. New tests require the refusal, and that old stores open |
| A terabyte's index takes under 10 MB | **Loosened to 11 MB.** Each entry has a date and a key id. It is a real cost, and docs/disk.md states it |
| Nodes of the previous release as editors | Weaker: only editors of 0.9 needed every node's record |
| The story `last_map` waits until some node has the map | **Narrower, and the old form was wrong.** etcd could go down between its commit and its reply, and no rule can act on a map that nobody has read. The wait has a limit of its own |
| K698: the copy must exit | The bug's test asked which twin exits. Now neither may, and no block may be lost. Stricter |
| K918 and K882 | Their expected failures now pass, with more cases. K918's real test waits up to 60 s for all blocks, which a lost one never meets |
| The fuzzer of requests | It usually gives a valid filter, so that more nonsense gets past the decoder. Same seeds and limits |

## Failures by chance

Most new tests are simulated, or repeat a call until no fault is among its reasons. Some made a call once, and so failed if a node got no CPU for about a second:
those of dates, of lookups, of expiry on Valkey, of foreign bans, of weights and of a later retention. Their authors now repeat such calls, with the same assertions. Prompts that are made as older tests make them still offload once.

| Change | Verdict |
|---|---|
| A node's count of outlasting blocks: exactly 9, to at least 3 | A repeat counts again. The exact count moved to a simulated test |
| K970's strict expected failure | This review passed it, and was wrong: it could pass by chance with no reload open. Its author now requires both reloads |
| SGLang's backup of pages that outlast | It checked each page's bytes, by a call that could not run. It now checks that all pages are found |
| Each documented Valkey permission is needed | `+asking` is left out of that loop, since only old plain keys in a moving hash slot need it. The test shows that all else works without it |
