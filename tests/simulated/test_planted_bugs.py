"""Each safeguard that is taken out breaks a promise, in runs that are aimed at it."""

from functools import partial

import pytest
from planted import assert_caught

from simulation import bugs
from simulation.disks import disks
from simulation.revocations import restores, revocations
from simulation.rivals import failed_rival, stuck_replica
from simulation.rollbacks import rollbacks
from simulation.scenarios import conversations, full, long, race, simulate, stragglers
from simulation.two_writes import two_writes, written_between_reads

SEEDS_TO_CATCH_A_BUG = 1500
LARGE = (128 << 10,)
SMALL_RACE = {
    "scenario": race,
    "ranks": 3,
    "shape": "apart",
    "drives": 0,
    "replicas": 1,
    "private_replicas": 0,
    "slice_sizes": (24,),
    "ranks_a_shard": 1,
    "capacity": 1000,
    "queue": None,
    "without_id": 0,
    "deadlines": 0,
    "switching": 0,
    "mischief": 0,
    "fault_clusters": 5,
    "seal_ambushes": 0,
    "long_faults": False,
}
CALM = SMALL_RACE | {"fault_clusters": 0, "keys": 1, "own_keys": 0}
SEALS = SMALL_RACE | {"faults": ["leave_behind"], "seal_ambushes": 6, "poll_lags_s": (0,)}
FAR = {"delay_s": 0.02, "skew_s": 0}


def under(*faults, **given):
    return SMALL_RACE | {"faults": faults} | given


SHARED_SHARD = under("crash_at_verdict", "crash_executor", ranks_a_shard=3, mischief=0.3, keys=8)
RACING_CHAINS = {
    "scenario": conversations,
    "ranks": 1,
    "replicas": 3,
    "capacity": 4000,
    "drives": 0,
    "nodes": 2,
    "deadlines": 0,
    "mischief": 0,
    "fault_clusters": 0,
    "switching": 0,
    "slice_sizes": (24,),
    "delay_s": 0.02,
}
ONLY_DRIVES_REMEMBER = {"scenario": revocations, "forgetful": "ranks", "drives": 1}
FORGETFUL_NODES = {"scenario": revocations, "forgetful": "nodes", "drives": 0}
CHAINS_IN_DOUBT = RACING_CHAINS | {"faults": ["crash_at_verdict"], "fault_clusters": 2}
TOGETHER = {"shape": "together"}
UNEQUAL = {"shape": "unequal", "ranks": 8}
SOUND_DISKS = {"scenario": disks, "lossy": False, "ranks": 1}
CASES = {
    bugs.report_before_majority: ("one outcome", SEALS | FAR | {"faults": ["partition"]}),
    bugs.takeover_drops_accepted: ("one outcome", SEALS),
    bugs.restarted_rank_votes: ("one outcome", SEALS),
    bugs.hit_ignores_write_ids: ("one write", {"scenario": written_between_reads}),
    bugs.successor_invents_failed: ("one outcome", under("crash_executor")),
    bugs.silence_goes_unnoticed: ("completion", under("pause", "partition")),
    bugs.silent_links_are_kept: (
        "recovery",
        under("long_partition", long_faults=True, backs_off=True, fault_clusters=1),
    ),
    bugs.verdict_is_not_saved: ("one outcome", under("crash_executor", **TOGETHER)),
    bugs.vote_is_not_saved: ("one outcome", under("crash_executor", shape="halves")),
    bugs.closing_rank_gives_up: ("undecided", under("close_without_executor", **TOGETHER)),
    bugs.closing_rank_invents_failed: ("one outcome", under("close_without_executor", **TOGETHER)),
    bugs.absent_ranks_lose_their_verdicts: ("one outcome", under("crash_keeper", **TOGETHER)),
    bugs.successor_is_a_stranger: ("undecided", under("crash_executor", shape="halves")),
    bugs.successor_lacks_the_log: ("one outcome", under("crash_executor", "partition", **UNEQUAL)),
    bugs.members_weigh_alike: ("one outcome", SEALS | FAR | UNEQUAL | {"faults": ["partition"]}),
    bugs.calls_are_not_compared: (
        "one outcome",
        CALM | TOGETHER | {"keys": 3, "mischief": 0.3, "slips": ["other keys"]},
    ),
    bugs.stripes_outlast_their_operation: (
        "slots",
        CALM | TOGETHER | FAR | {"slice_sizes": LARGE, "mischief": 0.3, "slips": ["cancel"]},
    ),
    bugs.labels_are_ignored: (
        "one outcome",
        CALM | {"without_id": 1, "mischief": 0.3, "slips": ["skip"]},
    ),
    bugs.ids_repeat_across_epochs: ("one write", {"scenario": stragglers}),
    bugs.current_name_is_accepted: ("no old weights", {"scenario": rollbacks}),
    bugs.return_forgets_the_visit: ("no old weights", {"scenario": rollbacks}),
    bugs.ranks_keep_their_own_visit: ("one outcome", {"scenario": rollbacks}),
    bugs.submit_sleeps: ("no waiting", CALM),
    bugs.long_offload_is_not_held: ("recovery", {"scenario": long, "ranks": 1}),
    bugs.verdict_is_sent_once: ("saved means readable", under("reset_at_verdict")),
    bugs.only_the_leader_publishes: ("saved means readable", under("crash_at_verdict")),
    bugs.successor_tells_no_node: ("saved means readable", under("crash_executor", ranks=1)),
    bugs.silent_node_goes_unnoticed: (
        "completion",
        under("stall_link", slice_sizes=LARGE, ranks=1, longest_gap_s=0.1, fault_clusters=1),
    ),
    bugs.eviction_has_no_floor: ("saved means readable", {"scenario": full, "ranks": 1}),
    bugs.walk_ignores_forks: ("saved means readable", RACING_CHAINS),
    bugs.continued_walk_ignores_earlier_forks: (
        "saved means readable",
        RACING_CHAINS | {"split_share": 0.8},
    ),
    bugs.later_doubt_hides_a_prefix: ("saved means readable", CHAINS_IN_DOUBT),
    bugs.only_the_sender_aborts: ("bounded state", SHARED_SHARD),
    bugs.sender_does_not_wait_for_its_twins: ("saved means readable", {"scenario": failed_rival}),
    bugs.stuck_replica_holds_its_writes: ("saved means readable", {"scenario": stuck_replica}),
    bugs.restart_forgets_writes_in_doubt: (
        "saved means readable",
        under("restart_node", durable=True, keys=8, replicas=2),
    ),
    bugs.served_before_publish: ("one write", CALM | {"mischief": 0.3, "replicas": 2}),
    bugs.failed_write_drops_the_stored_one: (
        "saved means readable",
        CALM | {"replicas": 3, "mischief": 0.3, "keys": 3},
    ),
    bugs.expiry_drops_the_stored_write: ("saved means readable", {"scenario": two_writes}),
    bugs.expiry_drops_complete_writes: ("saved means readable", {"scenario": two_writes}),
    bugs.exact_keys_take_any_write: (
        "one write",
        under("put_node_back", "lead_address_away", durable=True, turnover=0, keys=3),
    ),
    bugs.copies_get_new_stamps: ("one write", {"scenario": revocations, "nodes": 2}),
    bugs.later_write_replaces_the_earlier: ("saved means readable", {"scenario": two_writes}),
    bugs.exact_keys_wait_for_the_verdict: ("saved means readable", {"scenario": two_writes}),
    bugs.write_in_doubt_hides_the_stored_one: ("saved means readable", {"scenario": two_writes}),
    bugs.node_keeps_revoked_blocks: ("revoked", {"scenario": revocations}),
    bugs.node_does_not_save_its_log: ("revoked", {"scenario": revocations, "forgetful": "ranks"}),
    bugs.restored_node_withholds_nothing: ("revoked", {"scenario": restores, "nodes": 2}),
    bugs.seal_counts_no_bans: ("revoked", {"scenario": restores, "nodes": 2, "backup": "volume"}),
    bugs.node_tells_no_rank: ("revoked", FORGETFUL_NODES),
    bugs.rank_brings_no_log: ("revoked", FORGETFUL_NODES),
    bugs.rank_does_not_save_its_log: ("revoked", FORGETFUL_NODES),
    bugs.drive_is_never_synced: ("safe on disk", SOUND_DISKS),
    bugs.drive_keeps_no_log: ("revoked", ONLY_DRIVES_REMEMBER),
    bugs.drive_serves_revoked_blocks: ("revoked", ONLY_DRIVES_REMEMBER),
    bugs.reads_from_a_drive_are_not_checked: ("one write", {"scenario": disks, "lossy": True}),
    bugs.node_waits_for_its_drive: (
        "work succeeds",
        SOUND_DISKS | {"troubles": ["hang_drive"]},
    ),
    bugs.drive_mixes_up_the_sizes_of_coded_slices: (
        "one write",
        SOUND_DISKS | {"ranks": 2, "slice_sizes": (2048,), "compressible": 0.5},
    ),
}


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize("bug", CASES)
def test_a_planted_bug_is_caught(bug):
    promise, given = CASES[bug]
    assert_caught(bug, promise, partial(simulate, **given), SEEDS_TO_CATCH_A_BUG)


@pytest.mark.parametrize("bug", CASES)
def test_the_shipped_code_passes_the_runs_aimed_at_a_bug(bug):
    with bug():  # raises if the code that it changes has moved
        pass
    for seed in range(4):
        assert simulate(seed, **CASES[bug][1]).counts["stored"]
