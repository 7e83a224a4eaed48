"""The map's arithmetic, and its format."""

import zlib
from contextlib import suppress
from math import ceil
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from kvpact.cluster.map.editor import MapEditor, next_map
from kvpact.cluster.map.registry import Record, Report, Snapshot
from kvpact.cluster.map.shares import RAMP_STEPS, Draft, first_map, is_even
from kvpact.cluster.map.silences import Finding
from kvpact.cluster.map.storemap import Volume, encode_map, names, unpack_map
from kvpact.sizes import MIN_RANGES

stores = st.dictionaries(
    st.sampled_from([f"n{n}" for n in range(12)]), st.integers(1, 4), min_size=1
)
seeded = settings(max_examples=25, derandomize=True, deadline=None)


def equal(count):
    return {f"n{number}": 1 for number in range(count)}


def volumes(capacities):
    return [Volume(name, f"{name}:1", capacity) for name, capacity in capacities.items()]


def running(current, capacities):
    """Their records, when they have handed over all that they should."""
    report = Report(clean_at=current.version)
    return {each.name: Record(each, "process", report=report) for each in volumes(capacities)}


def owners(current):
    return [current.members[number].name for number in current.owners]


def moves(old, new):
    """Each moved range's giver and taker. Exactly those ranges must carry the new version, and
    list their givers as holders."""
    times, held = len(new.owners) // len(old.owners), {}
    pairs = list(zip(owners(old) * times, owners(new), strict=True))
    for index, (giver, taker) in enumerate(pairs):
        assert new.since[index] == (
            old.since[index % len(old.since)] if giver == taker else new.version
        )
        if giver != taker:
            assert index in (held.get(giver) or held.setdefault(giver, new.held_by(giver)))
    return [pair for pair in pairs if pair[0] != pair[1]]


def settle(current, wanted, silent=()):
    """The last map, and the moves of each step towards it. The other members are drained."""
    draft, steps = Draft(current), []
    everybody = {member.name: member.capacity_bytes for member in current.members} | wanted
    draft.drained = {name: each for name, each in draft.members.items() if name not in wanted}
    current = draft.finish(Random(0)) or current
    awake = {name: capacity for name, capacity in everybody.items() if name not in silent}
    while new := next_map(current, running(current, awake), (), True, Random(len(steps))):
        steps.append(moves(current, new))
        assert {taker for _, taker in steps[-1]} <= wanted.keys() & names(current.members)
        assert len(steps) < 200
        current = new
    return current, steps


def founded(capacities):
    return first_map(volumes(capacities), Random(0))


@seeded
@given(stores, stores)
def test_steps_reach_fair_shares_and_no_node_both_gives_and_takes(first, wanted):
    current, steps = settle(founded(first), wanted)
    assert is_even(current) and names(current.members) == wanted.keys() and not current.holdings
    assert unpack_map(encode_map(current)) == current
    moved = [pair for pairs in steps for pair in pairs]
    assert not {giver for giver, _ in moved} & {taker for _, taker in moved}


@pytest.mark.parametrize("count", [1, 47, 160, 999])
def test_a_join_and_a_drain_move_only_that_nodes_share(count):
    before = equal(count)
    joined, steps = settle(founded(before), before | {"new": 1})
    share = len(joined.owners) / (count + 1)
    moved = [taker for pairs in steps for _, taker in pairs]
    assert set(moved) == {"new"} and len(moved) <= ceil(share)
    assert max(map(len, steps)) <= max(ceil(share / RAMP_STEPS), len(joined.owners) / 256)
    _, steps = settle(joined, before)
    assert [giver for pairs in steps for giver, _ in pairs] == moved


@pytest.mark.parametrize("count", [48, 170, 171, 1000])
def test_shares_follow_capacity_within_five_percent_as_a_store_grows(count):
    wanted = {node: 1 + index % 3 for index, node in enumerate(equal(count))}
    for capacities in (equal(count), wanted):
        current, _ = settle(founded(equal(40)), capacities)
        per_byte = [ranges / capacities[node] for node, ranges in current.shares().items()]
        assert max(per_byte) / min(per_byte) < 1.05


def test_a_join_does_not_wait_for_a_silent_member_and_is_finished_later():
    wanted = equal(8) | {"new": 1}
    current, steps = settle(founded(equal(8)), wanted, ["n0"])
    assert current.shares()["new"] > 0.85 * MIN_RANGES / 9
    assert not [pair for pairs in steps for pair in pairs if "n0" in pair]
    assert is_even(settle(current, wanted)[0])


@pytest.mark.parametrize("returns", [True, False])
def test_a_leaver_keeps_only_a_silent_members_part_until_that_is_back_or_dead(returns):
    """K1293."""
    current, _ = settle(founded(equal(4)), equal(3), ["n0"])
    assert all(abs(current.shares()[name] - MIN_RANGES / 3) < 1 for name in ("n1", "n2"))
    staying = equal(3) if returns else {"n1": 1, "n2": 1}
    if not returns:
        current = next_map(current, running(current, staying | {"n3": 1}), ["n0"], False, Random(0))
    current, steps = settle(current, staying)
    assert names(current.members) == staying.keys() and is_even(current)
    assert {giver for pairs in steps for giver, _ in pairs} == {"n3"}


@seeded
@given(stores, stores, st.randoms(use_true_random=False))
def test_evicted_nodes_get_their_very_ranges_back_in_any_order(victims, others, rng):
    up = victims | ({n: size for n, size in others.items() if n not in victims} or {"heir": 1})
    first = current = founded(up)
    for victim in rng.sample(sorted(victims), len(victims)):
        del up[victim]
        old, current = current, next_map(current, running(current, up), [victim], False, Random(0))
        assert {giver for giver, _ in moves(old, current)} == {victim} and not current.holders()
    assert names(current.absent) == victims.keys()
    for victim in rng.sample(sorted(victims), len(victims)):
        up[victim] = victims[victim]
        old, current = current, next_map(current, running(current, up), (), False, Random(0))
        assert {taker for _, taker in moves(old, current)} == {victim}
    assert owners(current) == owners(first)


def test_a_holder_is_listed_until_it_is_clean_by_the_map_that_listed_it():
    capacities = equal(2) | {"new": 1}
    current = founded(equal(2))
    for _ in range(2):
        old, current = current, next_map(current, running(current, capacities), (), True, Random(0))
    late = next_map(current, running(old, capacities), (), True, Random(0))
    assert late.held_by("n0") > current.held_by("n0") > set()


def test_no_range_goes_back_to_a_node_that_still_holds_it():
    current = founded(equal(2))
    silent = {each.name: Record(each, "process") for each in volumes(equal(2))}  # so never clean
    for drained in ({"n0": current.members[0]}, {}):
        (draft := Draft(current)).drained = drained
        current = draft.finish(Random(0))
        while new := next_map(current, silent, (), True, Random(0)):
            current = new
    assert owners(current) == ["n1"] * (MIN_RANGES // 2) + ["n0"] * (MIN_RANGES // 2)


def test_a_node_with_blocks_that_no_map_knows_of_is_listed_as_their_holder():
    current = founded(equal(2))
    records = running(current, equal(2))
    report = Report(strays=(0, MIN_RANGES - 1, MIN_RANGES), of=MIN_RANGES)
    records["n0"] = Record(records["n0"].volume, "process", report=report)
    new = next_map(current, records, (), False, Random(0))
    assert new.holders() == {MIN_RANGES - 1: ["n0:1"]}


def test_an_editor_keeps_the_fields_of_a_later_release():
    fields = msgpack.decode(zlib.decompress(encode_map(founded(equal(1))))) | {"zones": {"n0": "a"}}
    current, _ = settle(unpack_map(zlib.compress(msgpack.encode(fields))), equal(2))
    assert msgpack.decode(zlib.decompress(encode_map(current)))["zones"] == {"n0": "a"}


def test_a_mangled_map_is_refused_or_can_be_used():
    rng, current = Random(0), founded(equal(3))
    current = next_map(current, running(current, equal(2)), ["n2"], False, rng)
    sound, refused = zlib.decompress(encode_map(current)), 0
    for _ in range(400):
        data = bytearray(sound)
        for _ in range(rng.randint(1, 3)):
            data[rng.choice([rng.randrange(250), -rng.randrange(250)])] = rng.randrange(256)
        refused += 1
        with suppress(ValueError):
            mangled = unpack_map(zlib.compress(data))
            refused -= 1
            mangled.holders(), mangled.id.pack()
            next_map(mangled, running(mangled, equal(3)), (), True, rng)
    assert 0 < refused < 400


def rebooted(count, racks):
    """A map, and the records of its nodes. Each has come back once with an empty directory."""

    def records(prefix):
        nodes = [Volume(f"{prefix}{n}", f"n{n}:1", 1) for n in range(count)]
        return {
            node.name: Record(node, "process", rack=f"rack{n % racks}" if racks else "")
            for n, node in enumerate(nodes)
        }

    old, new = records("old"), records("new")
    by_name = {name: record.rack for name, record in old.items()}
    first = first_map([record.volume for record in old.values()], Random(0), by_name)
    return next_map(first, new, (), False, Random(0)), new


@pytest.mark.parametrize("racks", [0, 2])
def test_a_node_that_once_rebooted_gets_its_ranges_back_too(racks):
    """K664."""
    first, records = rebooted(4, racks)
    others = {name: record for name, record in records.items() if name != "new0"}
    without = next_map(first, others, ["new0"], False, Random(0))
    assert "new0" not in owners(without)
    back = next_map(without, records, (), False, Random(0))
    assert [name == "new0" for name in owners(back)] == [name == "new0" for name in owners(first)]


def test_a_minority_that_once_rebooted_evicts_nobody():
    """K718."""
    current, records = rebooted(5, 0)
    findings = {name: Finding() for name in ("new2", "new3", "new4")}
    minority = {name: record for name, record in records.items() if name not in findings}
    snapshot = Snapshot({}, current, b"", minority, {}, frozenset(), len(minority), b"")
    editor = MapEditor(Random(0))
    assert not any(editor.propose(snapshot, findings, now) for now in range(60))
