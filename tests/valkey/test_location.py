import traceback

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from valkey.crc import key_slot

from kvpact.backends.valkey.keys import HASH_SLOTS, block_keys, hash_slot, write_key
from kvpact.backends.valkey.location import ValkeyLocation, parse_location
from kvpact.backends.valkey.slices import cut
from kvpact.backends.valkey.topology import Topology
from kvpact.store_option.locator import normalize_store

PASSWORD = "hunter2"


def test_a_store_has_one_spelling():
    spellings = ["valkey://a:1,b:2", " VALKEY://B:2, a:1/0\n", "valkey://b:2,a:1,a:1/"]
    assert {normalize_store(text) for text in spellings} == {"valkey://a:1,b:2"}
    assert normalize_store(["valkey://a:1"]) == "valkey://a:1"


@settings(derandomize=True, max_examples=100)
@given(st.text(), st.text())
def test_any_login_survives_normalizing(user, password):
    location = ValkeyLocation(("[::1]:6379",), user, password)
    assert parse_location(normalize_store(location.url())) == location
    assert repr(location) == repr(ValkeyLocation(location.seeds))


@pytest.mark.parametrize(
    "store",
    [
        f"valkey://user:{PASSWORD}",
        f"valkey://:{PASSWORD}@host",
        f"valkey://{PASSWORD}@host:1",
        f"valkey://:{PASSWORD}@host:1/3",
        f"valkey://host:1?password={PASSWORD}",
        f"valkeys://:{PASSWORD}@host:1/2",
        f"rediss://:{PASSWORD}@host:1",
        f"redis://:{PASSWORD}@host:1",
        ["host:1", f"valkey://:{PASSWORD}@host:1"],
        "valkey://",
        "valkey://host:1?fixed-address",
    ],
)
def test_a_bad_store_is_refused_without_its_password(store):
    with pytest.raises(ValueError, match=r"valkey://HOST:PORT|unknown kind") as caught:
        normalize_store(store)
    assert PASSWORD not in "".join(traceback.format_exception(caught.value))


@settings(derandomize=True, max_examples=200)
@given(st.binary(min_size=16, max_size=16), st.integers(0, 2**63))
def test_a_blocks_keys_lie_in_the_slot_it_is_routed_by(block, stamp):
    (key,) = block_keys([block], placed=False)
    assert key_slot(key) == key_slot(write_key(key, stamp)) == hash_slot(block)


def test_a_placed_block_lies_in_the_slot_that_its_place_names():
    places = range(7 * HASH_SLOTS, 8 * HASH_SLOTS)
    keys = block_keys([place.to_bytes(4, "little") + b"}" * 12 for place in places], placed=True)
    assert [key_slot(write_key(key, 1)) for key in keys] == list(range(HASH_SLOTS))


@settings(derandomize=True, max_examples=100)
@given(st.lists(st.integers(1, 50), min_size=1, max_size=5), st.integers(0, 250))
def test_cutting_spans_keeps_every_byte_in_order(lengths, count):
    def offsets(spans):
        return [at + i for at, length, _ in spans for i in range(length)]

    spans = [(100 * index, length, 1000) for index, length in enumerate(lengths)]
    front, back = cut(spans, count)
    assert (offsets(front), offsets(back)) == (offsets(spans)[:count], offsets(spans)[count:])


def test_a_clusters_topology_is_read():
    topology = Topology.of_cluster(
        "a :7000@17000 myself,master - 0 0 3 connected 0-9 11 [11->-b]\n"
        "b ::1:7001@17001,name master,fail - 0 0 5 disconnected 10 12-16382\n"
        "c 10.0.0.3:7002@17002 slave a 0 0 3 connected\n",
        asked="seed:7000",
    )
    assert topology.owners()[9:13] == ["seed:7000", "[::1]:7001", "seed:7000", "[::1]:7001"]
    assert (topology.myself, topology.idle) == ("a", {"c"})
    assert topology.ranges[-1][:2] == (12, 16382)
    assert len(topology.owners()) == 16384
