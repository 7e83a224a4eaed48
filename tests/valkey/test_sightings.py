"""A machine's note empties a server only if another store has had its place."""

import pytest
from cluster import eventually

from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import Setup
from kvpact.backends.valkey.sightings import Sightings
from kvpact.backends.valkey.topology import Topology

LOCATION = ValkeyLocation(("seed:1",))


@pytest.fixture(autouse=True)
def cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    return tmp_path / "kvpact"


def server(process, members="", started_s=0):
    """A cluster's members have names of one letter, and this is the first."""
    topology = Topology((), bool(members), (), members[:1], dict.fromkeys(members or [""], 0))
    return Setup(topology, process, started_s, "", None, False, 0)


def test_a_server_is_told_once_of_another_that_was_met_in_its_life():
    sightings = Sightings(LOCATION)
    sightings.add(server("other"), 10)
    assert sightings.replaced_s(server("restarted", started_s=11)) is None
    assert sightings.replaced_s(server("returned")) == 10
    sightings.add(server("returned"), 12)
    assert sightings.replaced_s(server("returned")) is None


def test_a_cluster_stays_the_same_while_its_members_are_replaced_in_turn():
    sightings = Sightings(LOCATION)
    for at_s, members in enumerate(["ab", "bc", "cd"], 1):
        assert sightings.replaced_s(server(members[0], members)) is None
        sightings.add(server(members[0], members), at_s)
    assert sightings.replaced_s(server("x", "xy")) == 3


def test_ranks_add_to_each_others_note(cache):
    def noted():
        return sum(note.read_text().count("process") for note in cache.glob("*.json"))

    for count, sightings in enumerate([Sightings(LOCATION), Sightings(LOCATION)], 1):
        sightings.add(server(f"process {count}"), count)
        eventually(lambda count=count: noted() == count)
    assert Sightings(LOCATION).replaced_s(server("process 1")) == 2
    assert Sightings(ValkeyLocation(("elsewhere:1",))).replaced_s(server("process 1")) is None


def test_a_damaged_note_is_passed_over(cache):
    Sightings(LOCATION).add(server("other"), 10)
    (note,) = eventually(lambda: list(cache.glob("*.json")))
    note.write_text("[{")
    assert Sightings(LOCATION).replaced_s(server("returned")) is None
