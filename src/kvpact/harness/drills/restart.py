"""Every node of a store in etcd is stopped and started again in turn, as for an upgrade."""

import tempfile

from kvpact.harness.checks.recovery import RECOVERY_LIMIT_S
from kvpact.harness.drills.common import MAIN_JOB, Measure, Setting
from kvpact.harness.options import ETCD_MEMBERS
from kvpact.harness.workloads import Chat
from kvpact.harness.workloads.requests import PEAK_BLOCKS_PER_S

CALM_S = 15.0
GAP_S = 5.0  # from one node to the next
KEPT_SHARE = 0.9
# Conversations return slowly, so that most of them need blocks from before a restart.
CHAT = Chat(seed=1, blocks_per_s=PEAK_BLOCKS_PER_S, think_s=10)


def rolling_restart(setting: Setting) -> list[Measure]:
    nodes = setting.store_nodes
    end_s = CALM_S + nodes * GAP_S
    blocks = CHAT.blocks_per_s * setting.replicas * (end_s + RECOVERY_LIMIT_S)
    with tempfile.TemporaryDirectory(prefix="kvpact-") as folder:
        result = setting.play(
            CHAT,
            end_s + RECOVERY_LIMIT_S,
            f"{CALM_S} stop node:* over={nodes * GAP_S}",
            capacity_bytes=round(1.5 * blocks / nodes) * setting.block_bytes,
            store_options=["--data-dir", f"{folder}/node-{{node}}"],
            etcd_members=ETCD_MEMBERS,
            node_sample_s=0.5,
            **MAIN_JOB,
        )
    calm = result.prefix_hits_kept(0, CALM_S)
    spans_s = {"during the restarts": (CALM_S, end_s), "after them": (end_s, float("inf"))}
    kept = {name: result.prefix_hits_kept(*span) / (calm or 1) for name, span in spans_s.items()}
    away_s = [fault.for_s or 0 for fault in result.history.faults]
    return [
        Measure("nodes restarted", f"{len(away_s)}", f"{nodes}", len(away_s) == nodes),
        Measure("longest that one was away", f"{max(away_s):.1f} s", "< 5 s", max(away_s) < GAP_S),
        *(
            Measure(f"prefix hits {name}", f"{share:.1%} of calm", ">= 90%", share >= KEPT_SHARE)
            for name, share in kept.items()
        ),
        result.violations(),
    ]
