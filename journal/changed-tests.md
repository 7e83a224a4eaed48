# Changed tests

An independent review of the tests, checkers and simulations that changed from release 0.4 up to dbc1b08, and of the test names that
are gone since 0.3. It leaves out `tests/valkey`. Where it says that an old form passes or fails, that was run on this code.
Changes that only follow an interface, or only add cases, are not listed.

## Looser, or possibly so

| Test | Change | Verdict |
|---|---|---|
| A slow node, in `test_load.py` | Allowed to fail | **Restored:** all three cases pass. That is partly luck, and twelve seeds still fail as K29 |
| `a_repeat_that_has_raised...` | An expected failure gave way to a test of the withdrawal | **Restored** as K1: it still fails, and the system is wrong |
| `a_repeated_switch_makes_no_name...` | Dropped with the fix of K206 | It failed: weights could mix again. **Its author restored** the guard and the test |
| The bench's own Valkey | Always has `?fixed-address` | The bench's five tests passed without. It came back, and has gone again: see the last section |
| `kvpact check`: a lost node or verdict | Excused the whole call, or a match's whole request | **Narrowed** to that block, and a match that reaches it ([K65](bugs/K65-checkers-excuse-lost-blocks.md)) |
| `kvpact check`: 10 s of faults | A node's kill joins the cuts around it | It may, as a dead node hears nothing. **Narrowed:** the 10 s count from the offload, and a cut from etcd is no part of them |
| The planted control for reloads | Seed 0 under 1.02, to a mean of eight under 1 | The old test was wrong: seeds give 0.81 to 1.11. As strict. The real system's bound of 1.2 holds on three of those seeds, which K183's test shows |
| `a_repeated_switch_does_not_put...`, and `test_doubt.py` | No name forms after a repeated switch | The old forms fail, and were wrong: they demand a name in a run that can mix weights |
| Four private tests, and the simulation's callers | They vouch with `same_weights=True` after a restart | Weaker than the contract, by [K8](bugs/K8-private-switch-put-off.md)'s argument, which holds. K22 and K206 have the strict forms |
| `test_simulated_moves.py` | Two planted bugs went | So did the code that they broke. Two others took their place, and the faults grew |
| Silent nodes | The set-up matches until its keys lie on all nodes | Kept, though the old form passed 20 of 20 under load. A match waits only one tick for such answers: a node held for 80 ms broke two old set-ups of four. Fault and limits are the same |
| The overtaken write | Skips `Working` frames | The old form fails on a frame that the protocol allows. As strict |
| A peer's nonsense | The fake speaks first | Stricter: it counts the rounds that reach the nonsense |
| vLLM's count of steps | Waits for the match first | Without that it takes one step more. The old test needed a step to wait for the store, which the brief forbids. Another test now forbids it too |
| A stand-in while etcd is away | It has its own `/dev/shm` | The old form still fails, but was wrong: with the same one, the first directory cannot resume |
| A node restarted without its store | The listed rank must not become ready | Stricter |
| A node that cannot save its memory | Its second place is blocked too | The old form fails as the node now keeps its blocks, which a new test demands. As strict |
| `storm`, `succession`, `test_history.py` | An operator gives up on dead members | Looser, and the system is at fault. K211 has the strict form |
| The simulation's knowers of a verdict | Not the successor of one killed before it saved that | Accepted: it needs that kill, an empty table and `undecided`. It applied in none of 537 seeds; `test_checks.py` now pins it |

The audit, the model of epochs, the simulation's ending, and the tests of stalls, probes, turns, joins and drains became stricter.

Still wider than it need be in `kvpact check`: a planned join or drain excuses its misses for good, though blocks now miss only
until they are copied ([K339](bugs/K339-a-move-excuses-misses-for-good.md)).

## Names that are gone

Those above are not repeated.

| Test | Replacement | As strict? |
|---|---|---|
| `format_version_3`, `_4` | `format_version_5`, `test_earlier_formats.py` | Yes |
| `plain_keys_from_before_terms...first_term_only` | `...only_on_the_operators_word` | Against wrong answers, stricter. The loss is K59's test |
| `ranks_that_remember_different_writes...` | `test_sglang_stretches.py` | Yes: ranks no longer remember a write |
| `a_burst_of_offloads_of_one_key...`, and the bench runs of K28 and K32 | Simulated tests, as those bugs' entries name | Yes. The old ones pass and could not fail CI. The burst is refused on full cores, as promise 7 allows |
| `a_displaced_node_drops_only_what...` | `...only_the_plain_keys...` | Yes |
| `a_node_that_dies_during_an_outage_of_etcd...` | `...during_a_restart_of_all_of_etcd...` | The same, and still fails |
| `a_node_with_default_settings_turns...` | `test_other_users.py` | No: a caller of the same user is still let in, by design |
| `an_address_that_returns_for_a_moment...`, `...cut_off_from_its_address_for_nine_seconds...` | The fault `glimpse`, and cuts of 10 s, in every seed | Yes. Both old ones pass |
| `close_outlasts_a_broken_link`, `close_returns_its_completions...` | `a_verdict_outlasts_close...`, `test_last_verdicts.py` | Yes. Both old ones pass |
| `...frozen_with_its_clock...` | `test_snapshots.py`, and K5's test | Yes. The old one fails, but has no caller, whose date is the fix |
| `a_restarted_rank_is_waited_for...` | `no_plain_switch_brings_a_restarted_rank_in` | Stricter |
| `a_stand_in_in_another_container...` | Three tests in `test_witness.py` | Yes. The old one fails: it demanded a loss though nothing was replaced |
| `a_joining_node...misses`, `ranges_that_come_back...start_empty` | `...takes_only_its_share`, `...bring_their_latest_writes` | Stricter |
| K3's lone server, K6's retirement, K151's full server | The parts that are left, and passing tests in `tests/valkey` | See below |
| `the_bug_is_gone`, with its scripts | The tests that each bug's entry names | Not compared one by one. For 0.5's last script, see below |

## Later changes, and Valkey

A second review covers dbc1b08 to ce9a9ba, and `tests/valkey` since 0.5. Old forms were run on 87ac202. Later changes were only read.

| Test | Change | Verdict |
|---|---|---|
| `a_submit_of_the_most_keys...` | The least of 5 tries may fail (K31), and the least of 200 must pass | **Looser.** The old form was not tried |
| `relabelling_many_full_slots...` | Allowed to fail (K233) | It was looser. **Restored** with the fix of K233 |
| The bench's own Valkey | Its ranks had `?fixed-address` again | It was looser. Without it the fault test of one server fails (one run), as [K260](bugs/K260-late-first-term-on-valkey.md) foretells. See the last section |
| `a_silent_connection_on_a_slow_link...` | A stall of 1.03 s, not 2 s | **Looser.** The old form fails, since [K317](bugs/K317-cut-rank-on-a-slow-link.md) ends the wait at 1.5 s. **Restored** beside it, as an expected failure of K36 |
| `callers_whose_clocks_are_wrong...` | The block had 15 s to come back, not 1.1 s | **Restored:** 9 runs of 9 pass |
| `settled_hits` | Threw a whole reload away if a node was unhealthy, with any wrong hit or miss in it | **Narrowed:** each block's first answer counts. The tests that call it pass. The form with no retry, which failed 1 run in 16 for its author, was not tried |
| The story `undone` | Givers keep their blocks | Needed: otherwise 20 seeds do not catch its planted bug. The old form passes 16 seeds, and is **restored** beside it |
| `test_full_ring.py` | Large records fill the ring first | As strict: the ring is as full. The old form passed 3 runs of 3 |
| The bench's `stop` of an executor | SIGKILL, as it now ignores SIGTERM | As strict: it still ends |
| A plugin's files, a changed login, resharding, retirements, backups | More cases or assertions | As strict, or stricter |
| The pin of Valkey's library | A new name | As strict: 0.5's library joined the earlier ones |
| The model of migrations | May run for 600 s | Its steps and checks are the same |
| K84's open test | Now under a user without `CONFIG` | The old form fails in its set-up, as the leaver no longer becomes a replica. `test_departures.py` demands the same hits |

`test_simulation.py` does not run the scenario `repeats`. `tests/simulated/test_withdrawals.py` does, on 120 seeds.

| Name that is gone | Replacement | As strict? |
|---|---|---|
| `a_full_server_that_evicts_nothing_can_be_upgraded` | `...is_upgraded_and_keeps_its_limit` | Stricter. The old one passes |
| `a_lone_server_whose_address_returns_unseen...` | `a_server_whose_address_returns_unseen_keeps_only_its_placed_keys`, and K3's three open tests | Yes. The old one passes |
| `a_retirement_outlasts_every_server_and_replica...` | `a_machine_remembers_a_retirement...`, and `...every_server_and_machine...` for K6 | Yes. The old one passes |
| `a_node_that_dies_during_a_restart_of_all_of_etcd...` | `a_node_that_dies_while_etcd_is_away...` | Yes, with one more case. Still expected to fail |
| `the_bug_is_gone`, whose last script was K24's | `test_unmapping.py` | The script could not fail CI. Not run |
| `but_not_for_ever` | `but_one_that_is_cut_ends_in_time` | Stricter: 2 s, not 6 s |
| `a_caller_whose_clock_is_far_ahead...` | `callers_whose_clocks_are_wrong...` | Yes, as restored. The old one passes |
| `a_step_of_every_clocks_date...` | `a_date_far_ahead_loses_no_plain_key...` | Only renamed |
| `an_upgrade_keeps_the_blocks_of_slots_that_moved...` | `slots_that_have_moved_or_are_moving_keep_their_blocks` | It must pass now, in three cases. It reads through the new library, not the old |

That later review left out changes that only add lines to a test. One of those was read afterwards:
`test_a_server_is_used_again_once_the_one_that_it_emptied_is_removed` turns replica migration back on, which keeps the
fault that it is about.

## Changes since 0.6

A third review covers a01c66e to 2d4a855. Where it says that an old form passes or fails, that was run once on this code; the rest was read.
Its author's own change, a second case in K124's open test, had no second reader.

| Test | Change | Verdict |
|---|---|---|
| The bench on a lone Valkey server | No `?fixed-address`, and allowed to fail (K260) | Truer to the default, but **looser:** refused, failed or late work at any time of the run no longer fails CI, nor do too few hits then. Any other violation does |
| `what_an_earlier_release_stored_opens...` | No longer behind a proxy | **Looser.** The old form fails. It demanded a hit in a run that equals K334's wrong answer, and is now a strict open test of K15 |
| `a_rank_that_restarts_under_the_current_name...` | It needs `same_weights=True` for a private name | The old form fails, and was wrong: an update that passed the rank by makes the same calls ([K8](bugs/K8-private-switch-put-off.md)). The new one checks both outcomes |
| `a_home_is_still_asked...`, from 2 to 12 nodes | Gave way to real matches in a store that grows | The old case still fails, but looked only at the homes that a match asks first. The new test demands every hit from before the growth, in three shapes |
| `a_giver_calls_no_block_finished...` | Gave way to `a_suspicion_that_ends_loses_no_block` | The wait is now above the shelf, and the new test covers both sides. No test shows the copies that a suspicion of over 12 s loses |
| `a_leaver_that_restarts_slowly...`, `the_word_on_every_rank_needs_no_barrier`, `a_server_that_is_removed_before...` | More cases, and they must pass | Stricter. The old forms pass |
| `tests/valkey/test_moves.py` | Three tests delete the machine's note | Stricter: the note cannot pass them. The old forms pass |
| The open tests of K3, K334 and K336 | Narrowed to what is left, or gone | Passing tests in `test_moves.py`, `test_terms.py` and `test_departures.py` demand the rest |
| Misuse of the API | The id -2**63 must raise | It pins what the code did. The manual promised that id, and now **promises less** |
| `kvpact check` | Evictions count by block, and one rank's fault holds no verdict up | Stricter. The cases that were excused must now be flagged |
| The simulation | A branch for an operation that is gone; a planted bug follows its line | As strict. Its faults only grew |
| A plugin's files, SGLang's flush, Valkey's upgrade and model, and the marks of fixed bugs | More cases, or no longer allowed to fail | Stricter |

## After that review

| Test | Change | Verdict |
|---|---|---|
| `a_verdict_that_was_lost_in_a_socket...` | None | It failed once on a busy machine, with nothing stored. A write is staged before its slice is read, so its hold may catch the slices and not the verdict. Waiting for `slices_in` passed 18 of 18, but had no second reader, and was taken back |
| `kvpact check`: a restarted rank | It counts as out while another's fault lasts | A reviewer asked for it. Narrower than 0.6's excuse |
| K124's, `test_shelf.py`, `greedy`, `test_keys_of_several_maps.py` | More cases, or another argument | Read by an independent test: as strict or stricter |
