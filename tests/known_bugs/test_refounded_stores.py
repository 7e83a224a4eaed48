"""A store that loses etcd during an upgrade. See the README."""

from random import Random

import pytest

from kvpact.cluster.map.editor import next_map
from kvpact.cluster.map.registry import Record
from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Volume
from kvpact.protocol.version import LEVEL


@pytest.mark.xfail(reason="K851", strict=True, raises=AssertionError)
def test_an_emptied_node_that_founds_it_anew_drains_no_node_of_the_last_release():
    new, old = (Record(Volume(f"{n}", f"node{n}:1"), "", level=LEVEL - n) for n in range(2))
    founded = first_map([new.volume], Random(0))
    assert not next_map(
        founded, {"0": new, "1": old}, [], True, Random(0), founded.first_level
    ).drained
