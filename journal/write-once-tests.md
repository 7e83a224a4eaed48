# Are the tests as strict after blocks stopped changing?

**The problem.** Most tests offloaded with the replacing default, which is gone. With `if_absent=True` a load of rewrites becomes a
load of hits, and such a test passes without testing anything. Others tested a guard that was deleted, and its fault could have gone with it.

**The check.** A model that had converted none of the tests read their differences from a72ce54, and those of the simulations, both
checkers and the models. So this review is model-made. It is mostly reading: three bugs were planted to settle doubts, and each was caught.
The tests in the last table were run once: 151 of 152 cases passed, and the other showed that K382 had come back.

a72ce54 had 1,692 test functions. About 960 are unchanged, 290 changed, and 440 renamed or removed; about 370 have new names.
Most that went were of leases, eras, terms, witnesses, labels, library swaps, the order of offloads and private names of several ranks.

## Findings

Four converted tests hid a loss that 0.7 did not have. In each, a line had been added or a case dropped so that the test passed.

| What the test no longer did | How it ended |
|---|---|
| Start a node in a live store of the same name in another etcd. The test paused the other node; without that, 83 of 256 blocks were handed over there | Fixed: the node refuses to start |
| Do the same with a retirement. That case was dropped; the other store went from 256 hits to none | Fixed likewise. An *empty* etcd, or a copy, still gets the node's log, since it looks like a restored one |
| Retry at once after a repeated call. A reload had been put first; without it the retry hit the mixed write and was withdrawn with it | Fixed. A retry with a label is stored, as in 0.7. One with an id now fails |
| Write on Valkey after a migration was cancelled too late (K365). Half of a passing test had become an expected failure | Fixed, also for a silent target. Writes to that slot now wait, for which the tests allow 4 s |

| Other finding | How it ended |
|---|---|
| The import from Valkey adopted plain keys from an old file, which 0.7 hid | Fixed: they miss. Its tests are back, with those of labels, two libraries, K359 and K392 |
| Both checkers let a lost verdict excuse the miss of an exact key | Only after a change of the map, or on Valkey |
| The audit judged no miss at an address after some moves, without end | It judges the writer's own replica, and counts the rest |
| The simulation of membership had lost about a dozen faults, several stories and the planted bugs of eviction | Restored, but for the probation and the wait for a loading node, which are gone on purpose |
| It had 72 runs, where 0.7 had about 800 | 220. A run now uses the shipped nodes and ranks, and takes seconds |
| The random test of handovers had 4 of its 30 seeds, and no failing writes or check for leaks | Restored |
| A kill at any moment was checked only by exact keys, so a lost verdict went unseen. An upgrade's kills were checked by a count | Restored |
| No test had noise in a node's log, a full ledger of format 1, K214 or K321's old blocks | Added |
| Three tests offloaded one key again and again; two planted bugs had been dropped | Fresh keys; planted again |
| A test of jitter took the mean of 8 seeds, since its one seed gave 0.102 s against a limit of 0.1 | Accepted. a72ce54 with `if_absent` has a mean of 0.092 s, against 0.093 now, and a planted bug fails it |
| One case of a slow node was dropped after it failed | Accepted. Of 12 seeds, 10 fail at a72ce54 and 11 now, and K29's test has them all |
| One case of a late call passed at a72ce54, and takes over 2 s now | **Open**, as the test of K393 |
| New scenarios made the pinned seeds of K270, K377 and K393 run other stories | K377 and K393 have new tests. **K270 has none** |
| Run beside other tests, the test of joins and drains failed 10 times of 18, with `incomplete_write` (K382). Slices that went with their claim were sent twice | Fixed: 18 of 18 pass |
| The flapping node's ranks now send slices with their claims from the start | Accepted. Otherwise its usual load would be measured while they still send both, which would hide a storm |
| pytest's timeout went from 120 s to 300 s | Accepted. It guards against hangs, and stands for no promise |

Three faults got their successors only in 0.9, and none of those found a bug. `membership/test_volume_faults.py` has a map that cannot be
saved because its disk stays full, and a snapshot of a running member. That one puts back the member's files and clock; it cannot
put back a process's memory. `store/test_growing_ledger.py` imports a small ledger that is full of 64-rank blocks.

## Each bug's test

Paths are under `tests/`, and names lack their `test_`. "Left" is what the fault still does.

| Id | Test | Left |
|---|---|---|
| K1 | client/repeated_calls: `the_withdrawal_leaves_a_later_write_of_the_key` | All: a limit |
| K2 | faults/address_moves: `an_address_that_leads_to_two_servers_at_once` | |
| K3 | valkey/moves: `a_lone_servers_own_address_returns`, `a_proxy_leads_to_another_store_and_back` | |
| K5 | faults/snapshots: `a_node_that_is_put_back_serves_no_other_write` | |
| K6 | faults/lost_logs: `a_directory_from_before_a_revocation_serves_nothing_of_it`; valkey/withdrawal: `an_old_snapshot_brings_no_withdrawn_write_back` | The loss of every copy of the log. A listed node that missed a retirement also serves until a rank that knows of it calls, even if a stand-in confirmed it, which 0.7 noticed |
| K8 | client/generations: `several_ranks_must_name_their_weights` | |
| K334 | valkey/upgrade: `plain_keys_whose_term_has_lapsed_stay_hidden`, `an_old_file_brings_no_replaced_write_back` | **Its own scene has no test:** an old replica that reaches a returned server first |
| K7 | simulated/paused_before_the_vote: `a_replica_that_is_cut_off_after_its_vote_keeps_its_write_beside_a_rivals` | |
| K12 | membership/outages: `a_node_that_dies_during_an_outage_costs_only_its_own_blocks` | |
| K15 | valkey/setups: `a_restart_keeps_the_files_blocks_and_gives_no_other_write_for_a_lost_one`; valkey/moves: `plain_keys_behind_a_proxy_outlast_a_time_without_replicas` | What Valkey evicts. At the upgrade, plain keys whose term has lapsed |
| K16 | client/whole_prefix: `a_chain_is_found_after_its_lost_fork_point_was_stored_again_with_a_part_of_it`; transfer/routes: `a_key_hits_however_many_maps_have_followed_its_match` | Both homes lost at once; Valkey |
| K59 | migrations/released_nodes: `it_opens_whole_and_stays_so_after_a_restart` | |
| K84 | valkey/departures: `a_server_that_is_removed_before_any_replica_has_looked_costs_no_block`, `a_server_that_takes_anothers_last_slots_stays_in_use` | |
| K124 | store/containers: `one_keeps_its_blocks_if_a_stranger_is_called_at_its_address` | |
| K181 | simulated/verdict_delivery: `an_exact_key_outlasts_the_courier_however_long_the_node_is_away` | Keys that are not exact: a limit |
| K187 | membership/handover: `no_offload_fails_and_no_block_misses_while_nodes_join_and_drain`, `a_handover_goes_on_after_a_kill_half_way` | |
| K212 | store/logs: `a_node_takes_no_retirement_to_another_list` | |
| K214 | migrations/released_nodes: `a_node_that_misses_the_upgrade_costs_only_its_own_blocks_until_it_is_back` | |
| K240 | faults/snapshots: `a_machine_that_was_frozen_with_its_clocks_loses_no_block`, `callers_whose_dates_are_wrong_cost_no_block` | |
| K321 | migrations/released_nodes: `an_upgraded_node_hands_over_each_of_its_blocks_once` | |
| K341 | valkey/withdrawal: `a_sound_copy_follows_its_hash_slot` | |
| K350 | The story *crossing*, which membership/simulated runs | |
| K356 | valkey/departures: `a_server_that_has_failed_and_lost_its_slots_costs_a_later_reshard_no_block` | |
| K358 | valkey/upgrade: `an_upgrade_during_a_reshard_keeps_the_moving_blocks` | Plain keys whose slot moved unseen by the old release |
| K359 | valkey/upgrade: `a_member_that_is_marked_as_failed_during_the_upgrade_keeps_its_blocks` | |
| K365 | valkey/migration_model: `a_cancel_that_comes_too_late_loses_no_stored_write` | A source that hears no gossip for seconds |
| K381 | migrations/released_nodes: `a_store_that_went_back_from_release_0_6_to_0_5_opens_whole`. It was still a loss when that test was written | |
| K392 | valkey/upgrade: `a_server_that_restarted_just_before_keeps_only_what_was_stored_since` | |
| K394 | faults/address_moves: `the_keys_of_a_second_write_never_give_the_first` | |
| K395 | operations/inheritance: `a_rank_that_starts_with_a_standard_stream_closed` | |
| K396 | store/long_chains: `each_turn_hits_nearly_all_that_fits` | Plain keys; Valkey |
| K397 | operations/unread_output: `a_node_starts_serves_and_stops`, `an_executor_outlasts_its_node_and_a_keeper_replaces_it` | |
| K398 | operations/hung_loops: `a_stuck_node_does_not_serve_and_its_stall_counts_while_it_lasts` | |
| K399 | membership/changes: `nodes_that_all_restart_under_other_addresses_keep_everything`; membership/outages: `all_nodes_restart_during_an_outage` | |
| K400 | membership/handover: `a_slow_drain_hides_no_block_and_keeps_no_newcomer_waiting` | |
