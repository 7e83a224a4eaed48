"""Where a reader looks for a block's other copy."""

from random import Random
from types import SimpleNamespace

from msgspec.structs import replace

from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.rank.follower import Follower
from kvpact.executor.transfer.seconds import Seconds

RACKS = {f"n{number}": f"rack{number // 2}" for number in range(8)}


def asked_while_the_owner_is_away(current):
    """For each of some places."""
    maps = Follower.__new__(Follower)
    maps.current, maps._succession = current, None
    owners = [current.nodes[number] for number in current.owners]
    nodes = SimpleNamespace(
        backend=SimpleNamespace(owners=owners, racks=RACKS, maps=maps),
        revocations=SimpleNamespace(log=None),
        is_up=bool,
    )
    return [Seconds(nodes).to_read(place, has_owner_answered=False) for place in range(200)]


def test_a_second_that_is_being_drained_is_asked_beside_the_one_that_takes_over():
    before = first_map([Volume(name, name, 1 << 30) for name in RACKS], Random(0), RACKS)
    during = replace(before, drained=before.members[:1])
    both = zip(*map(asked_while_the_owner_is_away, (before, during)), strict=True)
    asked = [now for then, now in both if then[0] == "n0"]
    assert asked and all("n0" in nodes and len(nodes) > 2 for nodes in asked)


def test_a_second_is_still_asked_after_a_newcomer_has_taken_its_place():
    """K690."""
    before = first_map([Volume(name, name, 1 << 30) for name in list(RACKS)[:-1]], Random(0), RACKS)
    newcomer = replace(before.members[0], name="n7", address="n7")
    joined = replace(before, members=(*before.members, newcomer))
    both = zip(*map(asked_while_the_owner_is_away, (before, joined)), strict=True)
    assert all(then[0] in now for then, now in both)
