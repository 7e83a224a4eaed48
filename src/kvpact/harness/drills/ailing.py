"""Nodes that are alive but of no use. Each run is compared with one in which they are stopped."""

from typing import Any

import msgspec

from kvpact.harness.cluster.network import Link, enter_private_network
from kvpact.harness.drills.common import MAIN_JOB, Measure, Result, Setting
from kvpact.harness.drills.window import Window
from kvpact.harness.errors import HarnessError
from kvpact.harness.report.health import times_sick
from kvpact.harness.workloads import Chat
from kvpact.harness.workloads.requests import PEAK_BLOCKS_PER_S

FAULT_AT_S, SETTLED_S, END_S = 5.0, 15.0, 30.0
LINK = Link(250e6)
RACKS = 3
CHAT = Chat(seed=1, blocks_per_s=PEAK_BLOCKS_PER_S, think_s=2, request_blocks=40)
HITS_MARGIN = 0.03  # two runs differ by a few percent
WAIT_MARGIN_MS = 50


def slow_node(setting: Setting) -> list[Measure]:
    enter_private_network()
    stopped = _play(setting, "pause node:0")
    return [
        *_compare("10 Mbit/s", _play(setting, "degrade node:0 rate=1250kB"), stopped),
        *_compare("stutter", _play(setting, "throttle node:0 share=0.1 period=0.33"), stopped),
    ]


def lossy_rack(setting: Setting) -> list[Measure]:
    if setting.store_nodes < RACKS:
        raise HarnessError(f"lossy-rack needs {RACKS} nodes or more")
    enter_private_network()
    stopped = _play(setting, "pause rack:0", racks=RACKS)
    half = _play(setting, "degrade rack:0 loss=0.5", racks=RACKS)
    tenth = _play(setting, "", racks=RACKS, node_link=msgspec.structs.replace(LINK, loss=0.1))
    sick = times_sick(tenth.history)
    return [
        *_compare("50% loss", half, stopped),
        Measure("10% loss on all links: nodes marked sick", f"{sick}", "0", not sick),
    ]


def _play(setting: Setting, fault: str, **more: Any) -> Result:
    blocks = CHAT.blocks_per_s * setting.replicas * END_S
    capacity_bytes = round(blocks / setting.store_nodes) * setting.block_bytes
    shape = {"node_link": LINK, "capacity_bytes": capacity_bytes, "node_sample_s": 1.0}
    return setting.play(CHAT, END_S, fault and f"{FAULT_AT_S} {fault}", **MAIN_JOB | shape | more)


def _compare(name: str, ailing: Result, stopped: Result) -> list[Measure]:
    hits, other_hits = (run.prefix_hits_kept(SETTLED_S, END_S) for run in (ailing, stopped))
    p99_ms, other_ms = (Window(run, SETTLED_S, END_S).reload_p99_ms for run in (ailing, stopped))
    measures = [
        Measure(
            "prefix hits",
            f"{hits:.1%}",
            f"{other_hits:.1%} when stopped, less {HITS_MARGIN:.0%}",
            hits >= other_hits - HITS_MARGIN,
        ),
        Measure(
            "reloads, p99",
            f"{p99_ms:.0f} ms",
            f"{other_ms:.0f} ms when stopped, plus {WAIT_MARGIN_MS}",
            p99_ms <= other_ms + WAIT_MARGIN_MS,
        ),
        ailing.violations(),
    ]
    return [measure._replace(name=f"{name}: {measure.name}") for measure in measures]
