"""What is decided differently while some nodes run release 0.9."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from kvpact.backends.base import CopyMaker
from kvpact.cluster.map.registry import Record, Snapshot
from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.node.rounds import _needs_record
from kvpact.executor.transfer.hot_copies import order_copies
from kvpact.protocol.version import LEVEL, OLDEST_LEVEL


@pytest.mark.parametrize("old", ["giver", "taker"])
def test_an_executor_copies_only_from_a_node_that_has_no_expiry_to_lose(old):
    in_use = {
        name: SimpleNamespace(linked=True, client=Mock(CopyMaker, makes_copies=name != old))
        for name in ("giver", "taker")
    }
    nodes = SimpleNamespace(in_use=in_use, backend=SimpleNamespace(owners=list(in_use)))
    copies = [SimpleNamespace(source=0, target=1, position=0, stamp=1)]
    assert order_copies(nodes, copies, [bytes(12)]) == (copies if old == "giver" else [])


@pytest.mark.parametrize("level", [OLDEST_LEVEL, LEVEL])
def test_a_polled_node_keeps_its_record_while_one_editor_does_not_poll(level):
    levels = {"a": LEVEL, "b": level, "c": LEVEL, "own": LEVEL}
    records = {n: Record(Volume(n, f"{n}:1"), "", level=each) for n, each in levels.items()}
    current = SimpleNamespace(members=[record.volume for record in records.values()])
    snapshot = Mock(Snapshot, map=current, records=records, editors=[*"abc"], restarting=())
    view = SimpleNamespace(record=records["own"], is_polled=True)
    assert _needs_record(snapshot, view) == (level == OLDEST_LEVEL)
