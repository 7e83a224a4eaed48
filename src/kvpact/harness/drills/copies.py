"""Two racks die one after the other, with their blocks, in a store whose blocks have two copies."""

from kvpact.harness.checks.copies import REPAIR_S
from kvpact.harness.drills.common import MAIN_JOB, Measure, Setting
from kvpact.harness.options import ETCD_MEMBERS
from kvpact.harness.workloads import Chat
from kvpact.harness.workloads.requests import PEAK_BLOCKS_PER_S

RACKS = 6
FIRST_S = 15.0
SECOND_S = FIRST_S + REPAIR_S + 2
END_S = SECOND_S + 15
# Conversations return slowly, so that most of them need blocks from before a loss.
CHAT = Chat(seed=1, blocks_per_s=PEAK_BLOCKS_PER_S, think_s=10)


def two_copies(setting: Setting) -> list[Measure]:
    stores = {"in etcd": ETCD_MEMBERS, "fixed list": 0}
    return [
        measure._replace(name=f"{name}: {measure.name}")
        for name, etcd_members in stores.items()
        for measure in _lose_two_racks(setting, etcd_members)
    ]


def _lose_two_racks(setting: Setting, etcd_members: int) -> list[Measure]:
    blocks = CHAT.blocks_per_s * setting.replicas * END_S
    result = setting.play(
        CHAT,
        END_S,
        f"{FIRST_S} kill rack:1; {SECOND_S} kill rack:2",
        capacity_bytes=round(blocks / 2) * setting.block_bytes,  # so that no node evicts
        racks=min(RACKS, setting.store_nodes),
        copies=2,
        etcd_members=etcd_members,
        node_sample_s=0.5,
        **MAIN_JOB,
    )
    rule, rows = result.findings.rules["one_copy"], result.history.nodes
    short = (rows["short_blocks"] > 0) & (rows["at_us"] < SECOND_S * 1e6)
    repair_s = rows["at_us"][short].max(initial=0) / 1e6 - FIRST_S
    missed = f"{rule.violations:,} of {rule.checked:,}"
    return [
        Measure("stored blocks that missed", missed, "0", rule.checked > rule.violations == 0),
        Measure("copies made again in", f"{repair_s:.1f} s", "< 20 s", 0 < repair_s < REPAIR_S),
        result.violations(),
    ]
