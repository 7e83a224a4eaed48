"""Each placed key of a call is judged by the map that it names."""

from array import array
from types import SimpleNamespace

from health.stand_in import Rank

from kvpact import codes
from kvpact.backends.base import GET, Task
from kvpact.chains import ORIGIN_BYTES, PIECE
from kvpact.client.arguments import checked_keys, placed_keys
from kvpact.membership.storemap import MAP_ID
from kvpact.wire.store_messages import Part


def keys_of(version, place, hashes):
    return placed_keys(MAP_ID.pack(version, 0), bytes(ORIGIN_BYTES), [(place, len(hashes))], hashes)


def test_an_old_key_hides_no_block_that_was_stored_after_its_range_moved():
    rank, since = Rank(2), (1, 2)  # the second range has moved

    def unmoved(map_ids, places):
        return [since[place] <= min(MAP_ID.iter_unpack(map_ids))[0] for place in places]

    rank.backend.maps = SimpleNamespace(
        id=MAP_ID.pack(2, 0), unmoved=unmoved, awaits=lambda _: False, tenure=lambda _: 2
    )
    keys = checked_keys(keys_of(1, 0, (b"a",)) + keys_of(1, 1, (b"b",)) + keys_of(2, 1, (b"c",)))
    zeroes = array("Q", [0] * 3)
    task = Task(0, Part(0, 0, 1), bytes(48), zeroes, range(3), None, bytearray(3), zeroes[:])
    task.placed, task.map_ids, start = True, keys.map_ids, 0
    pieces = PIECE.iter_unpack(keys.pieces)
    task.stretches = [(place, start, start := start + count) for place, count in pieces]
    rank.transfers.start(task, GET)
    rank.run(0.1)
    assert list(task.codes) == [codes.HIT, codes.ABSENT, codes.HIT]


def test_a_call_without_an_id_takes_keys_of_any_number_of_maps(cluster):
    [executor] = cluster.replica(1).ranks
    [key] = executor.match(None, [b"hash"]).result(10).keys
    at = key.index(b"hash") - 4 - ORIGIN_BYTES - MAP_ID.size
    keys = [key[:at] + MAP_ID.pack(n, 0) + key[at + MAP_ID.size :] for n in range(300)]
    assert executor.lookup(None, keys, label="request").result(10).ok == (False,) * 300
