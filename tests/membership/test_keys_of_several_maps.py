"""Each placed key of a call is judged by the map that it names."""

from array import array
from types import SimpleNamespace

from health.stand_in import Rank

from kvpact import codes
from kvpact.backends.base import GET, Task
from kvpact.chains import PIECE
from kvpact.client.arguments import checked_keys, placed_keys
from kvpact.keys import ORIGIN_BYTES
from kvpact.membership.storemap import MAP_ID
from kvpact.wire.store_messages import Part


def keys_of(version, place, hashes):
    return placed_keys(MAP_ID.pack(version, 0), bytes(ORIGIN_BYTES), [(place, len(hashes))], hashes)


def reload_under_second_map(keys):
    rank, since = Rank(2), (1, 2)  # the second range has moved

    def unmoved(map_ids, places):
        return [since[place] <= min(MAP_ID.iter_unpack(map_ids))[0] <= 2 for place in places]

    rank.backend.maps = SimpleNamespace(
        id=MAP_ID.pack(2, 0),
        unmoved=unmoved,
        lacks=lambda map_ids: max(MAP_ID.iter_unpack(map_ids))[0] > 2,
        awaits=lambda _: False,
        tenure=lambda _: 2,
    )
    keys = checked_keys(keys)
    zeroes = array("Q", [0] * 3)
    task = Task(0, Part(0, 0, 1), bytes(48), zeroes, range(3), None, bytearray(3), zeroes[:])
    task.placed, task.map_ids, start = True, keys.map_ids, 0
    pieces = PIECE.iter_unpack(keys.pieces)
    task.stretches = [(place, start, start := start + count) for place, count in pieces]
    rank.transfers.start(task, GET)
    rank.run(0.1)
    return list(task.codes)


def test_an_old_key_hides_no_block_that_was_stored_after_its_range_moved():
    keys = keys_of(1, 0, (b"a",)) + keys_of(1, 1, (b"b",)) + keys_of(2, 1, (b"c",))
    assert reload_under_second_map(keys) == [codes.HIT, codes.ABSENT, codes.HIT]


def test_a_key_of_a_map_that_no_node_has_told_of_is_not_called_absent():
    keys = keys_of(3, 0, (b"a",)) + keys_of(1, 1, (b"b",)) + keys_of(2, 1, (b"c",))
    assert reload_under_second_map(keys) == [codes.NODE_UNHEALTHY, codes.ABSENT, codes.HIT]


def test_a_call_without_an_id_takes_keys_of_any_number_of_maps(cluster):
    [executor] = cluster.replica(1).ranks
    [key] = executor.match(None, [b"hash"]).result(10).keys
    at = key.index(b"hash") - 4 - ORIGIN_BYTES - MAP_ID.size
    keys = [key[:at] + MAP_ID.pack(n, 0) + key[at + MAP_ID.size :] for n in range(300)]
    assert executor.lookup(None, keys, label="request").result(10).ok == (False,) * 300
