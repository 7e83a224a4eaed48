# The first finds' scripts, run again

The independent tests of release 0.3 left a script for nearly each bug. Status 0 means that the bug did not show, 1 that it
did or that the script raised, and 2 that its set-up failed. They ran side by side on a busy 32-core machine, so the few that judge times were also run with a
higher priority. Open bugs with a 0 are fixed in the form that the script shows.

At 560dc57, 140 of 154 ended with 0. The three probes of the checkers ran at a01c66e: every doctored record of `blind_spots` was
flagged, the eight seeds of `short_return_stale` passed, and `short_return`, which sets a constant that is gone, was not run.

| Script | Bug | a01c66e | 560dc57 | Note |
|---|---|---|---|---|
| client/cancel_dropped_when_ring_is_full | K50 | 0 | 0 |  |
| client/cancelled_aexit_hangs | K88 | 0 | 0 |  |
| client/close_in_signal_handler_hangs | K89 | 0 | 0 |  |
| client/failed_switch_keeps_serving | K41 | 0 | 0 |  |
| client/fork_while_opening_hangs_close | K91 | 0 | 0 |  |
| client/full_ring_drops_a_private_switch | K142 | 0 | 0 |  |
| client/interrupt_breaks_executor | K90 | 0 | 0 |  |
| client/k20_slow_seal | K20 | 0 | 0 |  |
| client/k22_no_majority | K22 | 1 | 1 | Open |
| client/k8_private_switch_put_off | K8 | 0 | 0 |  |
| client/labels_never_catch_up | K66 | 0 | 0 |  |
| client/long_layout | K160 | 0 | 0 |  |
| client/matches_refused_below_limit | K99 | 0 | 0 |  |
| client/path_in_sys_path | K143 | 0 | 0 |  |
| client/private_switch_waits_for_tcp | K100 | 0 | 0 |  |
| client/replaced_rank_returns | K104 | 2 | 2 | Its new rank is not at the rank's address, and is turned away. Not adapted |
| client/revived_executor_stays_down | K73 | 0 | 0 |  |
| client/rollback_refuses_fleets_keys | K96 | 1 | 1 | Open |
| client/second_close_returns_early | K52 | 0 | 0 |  |
| client/shard_numbers_collide | K49 | 0 | 0 |  |
| client/short_peer_timeout | K158 | 0 | 0 |  |
| client/switch_returns_awaited_completion_twice | K51 | 0 | 0 |  |
| client/switch_without_timeout | K159 | 0 | 0 |  |
| client/two_executors_share_a_slot | K109 | 0 | 0 |  |
| core/close_loses_stored | K55 | 0 | 0 |  |
| core/copy_lacks_the_fork_point | K119 | 0 | 0 |  |
| core/deadline_pileup | K68 | 0 | 0 |  |
| core/drain_refused_after_etcd_pause | K161 | 0 | 0 |  |
| core/ended_walks_pile_up | K69 | 0 | 0 |  |
| core/if_absent_orders | K95 | 0 | 0 |  |
| core/k10_read_after_stored | K10 | 0 | 0 |  |
| core/k12_etcd_outage | K12 | 0 | 0 |  |
| core/k13_pause_behind_proxy | K13 | 0 | 0 |  |
| core/k16_lost_fork_point | K16 | 0 | 0 |  |
| core/k19_starved_cores | K19 | 0 | 0 |  |
| core/k1_reused_label | K1 | 0 | 0 |  |
| core/k21_trickling_node | K21 | 0 | 0 |  |
| core/k34_long_line | K34 | 0 | 0 |  |
| core/k7_stored_twice | K7 | 0 | 0 |  |
| core/k9_killed_node | K9 | 0 | 0 |  |
| core/keys_of_many_maps | K92 | 0 | 0 |  |
| core/keys_of_two_maps | K62 | 0 | 0 |  |
| core/lone_executor_killed | K56 | 0 | 0 |  |
| core/long_peer_timeout | K101 | 0 | 0 |  |
| core/match_after_slow_node | K63 | 0 | 0 |  |
| core/paused_node | K114 | 0 | 0 |  |
| core/paused_replica | K113 | 0 | 0 |  |
| core/second_home_moves_with_the_map | K118 | 0 | 0 |  |
| core/shard_backlog | K70 | 0 | 0 |  |
| etcd/auth_cannot_be_turned_on | K126 | 0 | 0 |  |
| etcd/container_at_the_same_socket | K47 | 0 | 0 |  |
| etcd/etcd_restore_with_login | K78 | 0 | 0 |  |
| etcd/etcd_user_added_with_jwt | K83 | 0 | 0 |  |
| etcd/frozen_etcd_member_with_login | K61 | 0 | 0 |  |
| etcd/k33_placed_keys_need_etcd | K33 | 0 | 0 |  |
| etcd/k4_restored_etcd_unnoticed | K4 | 2 | 2 | Its set-up meets K211. With `drain --gone`: 0 |
| etcd/k6_retire_misses_a_node | K6 | 0 | 0 |  |
| etcd/large_empty_node_is_evicted_while_it_starts | K139 | 0 | 0 |  |
| etcd/login_storm_keeps_etcd_down | K135 | 1 | 0 | Again at a01c66e, with a higher priority: 0 |
| etcd/many_retired_generations | K80 | 0 | 0 |  |
| etcd/map_not_kept_without_data_dir | K103 | 0 | 0 |  |
| etcd/moved_node_retires_another_stores_generation | K136 | 0 | 0 |  |
| etcd/new_host_name_empties_a_node | K127 | 0 | 0 |  |
| etcd/node_that_dies_while_loading | K81 | 0 | 0 |  |
| etcd/old_release_joins_an_upgraded_store | K140 | 0 | 0 |  |
| etcd/one_empty_node_at_a_planned_stop | K60 | 0 | 0 |  |
| etcd/one_slow_link_to_etcd | K79 | 0 | 0 |  |
| etcd/private_key_in_the_log | K141 | 0 | 0 |  |
| etcd/rank_stuck_on_cut_off_member | K82 | 0 | 0 |  |
| etcd/ready_metric_while_refusing | K157 | 0 | 0 |  |
| etcd/restored_directory_vouches | K48 | 0 | 0 |  |
| etcd/returning_node_empties_the_store | K125 | 0 | 0 |  |
| etcd/up_after_a_drain | K94 | 0 | 0 |  |
| etcd/upgrade_then_restart_behind_a_name | K59 | 1 | 1 | Open |
| node/backup_from_before_upgrade_is_served | K112 | 0 | 0 |  |
| node/close_during_pause_loses_stored | K55 | 0 | 0 |  |
| node/containers_share_witness | K124 | 0 | 0 |  |
| node/copy_of_fork_point_is_unmarked | K119 | 0 | 0 |  |
| node/damaged_retired_list | K138 | 0 | 0 |  |
| node/failed_start_empties_directory | K123 | 2 | 2 | The start that it expects to fail now succeeds. Its other half: 0 |
| node/full_disk_loses_terms | K122 | 0 | 0 |  |
| node/full_ledger_evicts_the_newest_blocks | K54 | 0 | 0 |  |
| node/full_of_links_forgets_plain_keys | K120 | 0 | 0 |  |
| node/k11_late_news_drops_good_blocks | K11 | 0 | 0 |  |
| node/k14_stop_during_sweep | K14 | 0 | 0 |  |
| node/k14_touched_witness | K14 | 0 | 0 |  |
| node/k24_copy_on_write_fills_up | K24 | 2 | 0 | The first run lacked `mkfs.btrfs`. K24 is open for snapshots and ZFS |
| node/k24_slow_exit_on_a_disk | K24 | 0 | 0 |  |
| node/late_duplicate_brings_a_replaced_write_back | K40 | 1 | 1 | Its proxy raises on a link that the node has closed. With that ignored: 0 |
| node/one_lost_dns_packet_empties_a_node | K121 | 0 | 0 |  |
| node/one_offload_overflows_ledger | K117 | 0 | 0 |  |
| node/outlives_parent_that_ends_early | K162 | 0 | 0 |  |
| node/paused_node_leaks_its_space | K67 | 0 | 0 |  |
| node/reload_pins_whole_offload | K116 | 0 | 0 |  |
| node/resumed_node_falls_silent | K72 | 0 | 0 |  |
| node/slow_client_holds_other_replicas | K137 | 0 | 0 |  |
| node/slow_scrapers_block_metrics | K163 | 0 | 0 |  |
| node/small_blocks_evict_all_large_ones | K115 | 0 | 0 |  |
| node/small_blocks_stall_a_node | K71 | 0 | 0 |  |
| node/two_sigterms_hang_a_node | K87 | 0 | 0 |  |
| node/waiting_reads_get_healthy_links_closed | K86 | 1 | 1 | Failed under load both times, and was not traced. With a higher priority: 0 both times |
| sglang/clear_is_forgotten | K53 | 0 | 0 |  |
| sglang/deferred_flush | K144 | 0 | 0 |  |
| sglang/detach_then_flush_crashes | K76 | 0 | 0 |  |
| sglang/experts_on_disk_not_hashed | K45 | 0 | 0 |  |
| sglang/flush_misses_other_group | K46 | 0 | 0 |  |
| sglang/frozen_executor_hangs_reads | K77 | 0 | 0 |  |
| sglang/long_version | K145 | 0 | 0 |  |
| sglang/metrics_port_with_dp | K93 | 0 | 0 |  |
| sglang/prefix_stored_later_hides_pages | K57 | 0 | 0 |  |
| sglang/role_switch | K146 | 0 | 0 |  |
| sglang/stale_continuation | K129 | 0 | 0 |  |
| sglang/version_not_followed | K97 | 0 | 0 |  |
| sglang/write_back_pages_unreachable | K57 | 0 | 0 |  |
| valkey/abandoned_reloads | K130 | 0 | 0 |  |
| valkey/backup_then_restart | K132 | 0 | 0 |  |
| valkey/deadlines_fail_others | K149 | 0 | 0 |  |
| valkey/forget_dead_server | K155 | 0 | 0 |  |
| valkey/harmless_replicaof | K133 | 0 | 0 |  |
| valkey/k15_blocks_lost | K15 | 1 | 1 | Open |
| valkey/k23_failed_migration | K23 | 0 | 0 |  |
| valkey/k23_slots_past_deadline | K23 | 0 | 0 |  |
| valkey/k3_replaced_write | K3 | 0 | 0 |  |
| valkey/k6_retirement_forgotten | K6 | 0 | 0 |  |
| valkey/late_duplicate | K110 | 0 | 0 |  |
| valkey/many_retirements | K152 | 2 | 2 | It times a command that is no longer sent. Without that, and with more time: 0 at a01c66e, 0 at 560dc57. Another run at 560dc57 failed its set-up under load |
| valkey/migration_log | K153 | 0 | 1 | Under load. Again with a higher priority: 0 |
| valkey/mixed_releases_split | K134 | 0 | 0 |  |
| valkey/mixed_releases_stale | K111 | 0 | 0 |  |
| valkey/new_address | K148 | 0 | 0 |  |
| valkey/old_library_acl | K150 | 2 | 2 | Its user lacks rules that the upgrade needs. With them: 0 |
| valkey/one_of_two_dead | K164 | 1 | 1 | Open |
| valkey/retire_full | K85 | 0 | 0 |  |
| valkey/scale_in | K84 | 0 | 0 |  |
| valkey/seed_seldom_asked | K156 | 0 | 0 |  |
| valkey/staged_for_ever | K154 | 0 | 0 |  |
| valkey/two_addresses | K131 | 0 | 0 |  |
| valkey/upgrade_full | K151 | 0 | 0 |  |
| vllm/abandoned_reload_overwrites_reused_blocks | K44 | 0 | 0 |  |
| vllm/adapter_swap_poisons_the_old_adapter | K105 | 0 | 0 |  |
| vllm/failed_window_reload_deadlocks | K74 | 0 | 0 |  |
| vllm/first_requests_after_a_freeze | K102 | 0 | 0 |  |
| vllm/line_reset_ends_caching | K75 | 0 | 0 |  |
| vllm/line_reset_hangs_a_request | K75 | 2 | 0 | Again at a01c66e: 0 |
| vllm/pause_wait_keeps_old_reloads | K42 | 0 | 0 |  |
| vllm/pause_waits_for_matches | K147 | 0 | 0 |  |
| vllm/priority_preemption_stores_unfilled_blocks | K43 | 0 | 0 |  |
| vllm/prompt_logprobs_defeats_the_clearing | K106 | 0 | 0 |  |
| vllm/reload_deadlines_add_up | K98 | 0 | 0 |  |
| vllm/sleep_wait_fails | K42 | 0 | 0 |  |
| vllm/streamed_input_reaches_the_store | K108 | 0 | 0 |  |
| vllm/unused_layers_stop_all_sharing | K128 | 0 | 0 |  |
| vllm/video_settings_are_not_counted | K107 | 2 | 2 | Its server did not start; it needs torchvision, which was not installed |
| vllm/window_fillers_are_never_replaced | K58 | 0 | 0 |  |
