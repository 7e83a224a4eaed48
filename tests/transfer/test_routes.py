"""While ranges move, no block is hidden and no offload fails, whichever maps the ranks have."""

from array import array
from collections import deque

import pytest
from transfer.moving_store import RANGES, Map, Rank, Store, block_id

from kvpact.backends.task import CLAIM, GET, LOOKUP, OFFER, PUT
from kvpact.executor.matching.answers import PartialReach
from kvpact.executor.transfer import transfers
from kvpact.protocol import codes
from kvpact.protocol.messages import HELD
from kvpact.protocol.revocations import HAS_PAIRS
from kvpact.timing import NODE_SILENCE_S, RECOVERY_S, STILL_S

STORED = {block_id(place, name): 100 * name + place for place in range(8) for name in range(1, 4)}
BLOCKS, STAMPS = list(STORED), list(STORED.values())
NEVER_STORED = [block_id(place, 99) for place in range(8)]


def filled(seed=0):
    store = Store("abab", seed)
    for block, stamp in STORED.items():
        store.put(block, stamp)
    return store


def stir(store):
    """Somebody learns a later map, or a block moves, or a request is answered."""
    rng, latest = store.rng, len(store.maps) - 1
    name, draw = rng.choice(store.maps[-1].nodes), rng.random()
    if draw < 0.1:
        store.nodes[name].version = rng.randint(store.nodes[name].version, latest)
    elif draw < 0.12:
        rng.choice(store.ranks).backend.learn(rng.randint(1, latest))
    elif draw < 0.6:
        store.push_one(name)
    else:
        store.step()


def move_some(store):
    """Each range may move on several times, but never back."""
    for taker in "cde"[: store.rng.randint(1, 3)]:
        for index in store.rng.sample(range(RANGES), 2):
            store.move(index, taker)


@pytest.mark.parametrize("seed", range(60))
def test_every_read_finds_every_block_at_any_step_of_a_handover(seed):
    store = filled(seed)
    rank = Rank(store)
    move_some(store)
    for _ in range(12):
        step, placed = store.rng.choice((GET, LOOKUP)), store.rng.random() < 0.5
        wanted = store.rng.choice(((), STAMPS + [1] * 8))
        task = rank.start(step, BLOCKS + NEVER_STORED, wanted, placed=placed)
        place = store.rng.randrange(8)
        answers = rank.walk([block_id(place, name) for name in (1, 99, 2, 3)])
        while task not in rank.done or not answers:
            stir(store)
        assert task.codes == bytes([codes.HIT] * len(BLOCKS) + [codes.ABSENT] * 8)
        assert list(task.stamps[: len(BLOCKS)]) == STAMPS
        [reach] = answers
        assert reach.held == b"\1\0\1\1" and not isinstance(reach, PartialReach)
        assert list(array("Q", reach.stamps)) == [100 * name + place for name in (1, 2, 3)]


@pytest.mark.parametrize("seed", range(60))
@pytest.mark.parametrize("offers", [False, True])
def test_all_ranks_write_a_block_to_one_node_and_tell_it_the_verdict(seed, offers, monkeypatch):
    monkeypatch.setattr(transfers, "WINS_BEFORE_OFFERS", 0)
    store = filled(seed)
    store.takes_offers = offers
    ranks = [Rank(store) for _ in range(3)]
    move_some(store)
    for name in store.maps[-1].nodes:  # a giver lets go only once the taker has the map
        if name not in "ab":
            store.nodes[name].version = len(store.maps) - 1
    for number in range(6):
        tag, new = bytes([number]) * 16, [block_id(place, 10 + number) for place in range(8)]
        placed = bool(number % 2)
        tasks = [rank.start(CLAIM, BLOCKS + new, tag=tag, placed=placed) for rank in ranks]
        while any(task not in rank.done for task, rank in zip(tasks, ranks, strict=True)):
            stir(store)
        for task, rank in zip(tasks, ranks, strict=True):
            assert task.codes == bytes([codes.HIT] * len(BLOCKS) + [codes.STORED] * 8)
            assert task.stamps == tasks[0].stamps and list(task.stamps[: len(BLOCKS)]) == STAMPS
            rank.transfers.settle(task, bytes(task.codes))
        while any(rank.verdicts.owed for rank in ranks):
            store.step()
        writers = [node for node in store.nodes.values() if node.staged[tag]]
        assert sorted(block for node in writers for block in node.staged[tag]) == sorted(new)
        assert all(node.verdicts.count(tag) == len(ranks) for node in writers)
    assert offers == any(step is OFFER for n in store.nodes.values() for step, _ in n.requests)


def test_ranks_do_not_split_at_a_holder_that_has_yet_to_learn_that_it_owned_the_range():
    store, block = Store("aaaa"), block_id(0, 1)
    store.move(0, "b")
    late = Rank(store)
    store.move(0, "c")
    store.nodes["a"].version, store.nodes["c"].version = 2, 3
    early = Rank(store)
    first = early.start(CLAIM, [block])
    store.run(0.2)
    store.nodes["b"].version = 2
    assert late.finish(late.start(CLAIM, [block])).codes == early.finish(first).codes
    assert [name for name, node in store.nodes.items() if node.staged[b"t" * 16]] == ["b"]


def test_ranks_do_not_split_when_a_range_goes_back_to_its_holder():
    store, block = Store("aaaa"), block_id(0, 1)
    store.move(0, "b")
    late = Rank(store)
    store.move(0, "a")
    early = Rank(store)
    store.nodes["a"].version, store.nodes["b"].version = 3, 2  # so each takes itself for the owner
    tasks = [rank.finish(rank.start(CLAIM, [block])) for rank in (early, late)]
    assert [task.codes for task in tasks] == [bytes([codes.STORED])] * 2
    assert [name for name, node in store.nodes.items() if (PUT, 0) in node.requests] == ["b"]


def test_each_node_that_a_walk_has_passed_counts_as_progress():
    store, answers = Store("aaaa"), []
    store.move(0, "b")
    rank = Rank(store)
    store.run(0.3)
    store.nodes["b"].is_silent, walks, asked_s = True, rank.transfers.walks, store.loop.now
    walks.walk(0, block_id(0, 1), bytes(4), answered := lambda reach: answers.append(reach))
    assert walks.moved_s(answered) < 0
    store.run(0.3)
    assert not answers and walks.moved_s(answered) >= asked_s


def test_an_offload_waits_for_an_owner_that_lacks_the_map_but_not_for_ever():
    store = Store("aaaa")
    store.move(0, "b")
    store.nodes["a"].version = 2
    rank = Rank(store)
    task = rank.start(CLAIM, [block_id(0, 1)])
    store.run(0.3)
    store.tell_all()
    assert rank.finish(task).codes == bytes([codes.STORED])
    store.nodes["b"].version, began_s = 1, store.loop.now
    task = rank.finish(rank.start(CLAIM, [block_id(0, 2)], tag=b"u" * 16))
    assert task.codes == bytes([codes.NODE_UNHEALTHY]) and store.loop.now - began_s < STILL_S


@pytest.mark.parametrize("kind", ["reload", "walk"])
def test_a_block_that_a_late_node_moves_backwards_along_its_route_is_found(kind):
    store, block = Store("aaaa"), block_id(0, 1)
    store.put(block, 7)
    store.move(0, "b")
    store.move(0, "a")
    store.nodes["a"].version = store.nodes["b"].version = 2
    rank = Rank(store)
    read = rank.start(GET, [block]) if kind == "reload" else rank.walk([block])
    while not store.nodes["b"].requests:
        store.step()
    store.push_one("a")
    assert block in store.nodes["b"].blocks
    store.run(0.5)
    assert read.codes == bytes([codes.HIT]) if kind == "reload" else read[0].held == HELD


@pytest.mark.parametrize("kind", ["reload", "walk"])
def test_a_read_that_has_been_repeated_is_repeated_again_once_its_route_has_changed(kind):
    store, block = Store("aaaa"), block_id(0, 1)
    b = store.nodes["b"]
    store.move(0, "b")
    store.move(0, "a")
    store.nodes["a"].version = b.version = 2
    rank = Rank(store)
    read = rank.start(GET, [block]) if kind == "reload" else rank.walk([block])
    while len(b.requests) < 2:
        store.step()
    store.move(0, "b")
    store.move(0, "a")
    rank.backend.learn(5)
    while len(b.requests) < 3:
        store.step()
    b.blocks[block] = 7  # as if the owner, by its earlier map, had just handed it back
    store.run(0.5)
    assert read.codes == bytes([codes.HIT]) if kind == "reload" else read[0].held == HELD


@pytest.mark.parametrize("kind", ["reload", "walk"])
def test_maps_that_leave_a_route_alone_cost_no_further_request(kind):
    store, blocks = Store("aaaa"), [block_id(0, 1), block_id(0, 2)]
    store.move(0, "b")
    store.tell_all()
    store.put(blocks[0], 7)
    rank = Rank(store)
    read = rank.start(GET, blocks) if kind == "reload" else rank.walk(blocks)
    for number in range(100):
        store.move(1, "cd"[number % 2])
        store.tell_all()
        store.step()
    assert [len(store.nodes[name].requests) for name in "ab"] == [1, 1]
    found = bytes([codes.HIT, codes.ABSENT])
    assert read.codes == found if kind == "reload" else read[0].held == b"\1\0"


@pytest.mark.parametrize(("starting_s", "code"), [(0.4, codes.STORED), (9, codes.NODE_UNHEALTHY)])
def test_work_waits_a_moment_for_a_newcomer_that_is_still_starting(starting_s, code):
    store = Store("aaaa")
    rank, newcomer = Rank(store), store.nodes["b"]
    newcomer.is_starting = True
    store.move(0, "b")
    store.tell_all()
    store.run(0.2)
    task = rank.start(CLAIM, [block_id(0, 1)])
    store.run(min(starting_s, STILL_S))
    newcomer.is_starting = starting_s > STILL_S
    store.run(0.2)
    assert task in rank.done and task.codes == bytes([code])


def test_a_newcomer_that_was_starting_is_greeted_again_though_no_work_waits():
    store = Store("abab")
    store.nodes["b"].is_starting = True
    rank = Rank(store)
    store.run(0.4)
    assert list(rank.transfers.nodes.troubles()) == ["b"]
    store.nodes["b"].is_starting = False
    store.run(0.4)
    assert rank.transfers.nodes.in_use["b"].linked and not rank.transfers.nodes.troubles()


def test_a_key_hits_however_many_maps_have_followed_its_match():
    store = filled()
    rank = Rank(store)
    for number in range(300):
        store.move(1, "cd"[number % 2])
    store.tell_all()
    task = rank.finish(rank.start(GET, BLOCKS, STAMPS))
    assert task.codes == bytes([codes.HIT] * len(BLOCKS))


def test_a_silent_holder_costs_only_its_own_blocks_and_they_are_not_called_absent():
    store, moved, stuck = Store("aaaa"), block_id(0, 1), block_id(0, 2)
    store.put(stuck, 2)
    store.move(0, "b")
    store.put(moved, 1)
    rank = Rank(store)
    store.tell_all()
    store.nodes["a"].is_silent = True
    answers = rank.walk([moved, stuck])
    task = rank.finish(rank.start(GET, [moved, stuck]))
    assert task.codes == bytes([codes.HIT, codes.NODE_UNHEALTHY])
    store.run(0.2)
    assert answers[0].held == b"\1\0" and isinstance(answers[0], PartialReach)
    assert rank.finish(rank.start(CLAIM, [block_id(0, 3)])).codes == bytes([codes.STORED])


def test_what_both_seconds_of_a_silent_owner_lack_is_not_called_absent():
    """K611."""
    store, blocks = Store("abcd"), [block_id(0, name) for name in (1, 2, 3)]
    store.nodes["b"].blocks[blocks[0]], store.nodes["c"].blocks[blocks[1]] = 1, 2
    rank = Rank(store)
    rank.backend.racks, rank.backend.succession = {}, lambda *_: "abcd"
    rank.transfers.nodes.revocations.learn([HAS_PAIRS])
    store.run(0.2)
    store.nodes["a"].is_silent = True
    answers = rank.walk(blocks)
    store.run(2)
    assert answers[0].held == b"\1\1\0" and isinstance(answers[0], PartialReach)


def test_work_for_a_giver_that_leaves_the_map_goes_to_the_taker():
    store, block = Store("aaaa"), block_id(0, 1)
    rank = Rank(store)
    store.run(0.1)
    store.nodes["a"].is_silent = True
    read, write, answers = rank.start(GET, [block]), rank.start(CLAIM, [block]), rank.walk([block])
    store.maps.append(Map(tuple("bbbb")))
    store.put(block, 7)
    store.tell_all()
    store.run(0.3)
    assert read.codes == write.codes == bytes([codes.HIT]) and answers[0].held == HELD


@pytest.mark.parametrize("step", [OFFER, PUT])
@pytest.mark.parametrize("knew_of_the_move", [False, True])
def test_slices_on_their_way_to_a_node_that_leaves_the_map_go_to_the_owner(
    step, knew_of_the_move, monkeypatch
):
    monkeypatch.setattr(transfers, "WINS_BEFORE_OFFERS", 0)
    store, block = Store("aaaa"), block_id(0, 1)
    store.takes_offers, rank = step is OFFER, Rank(store)
    store.move(0, "b")
    rank.backend.learn(2 if knew_of_the_move else 1)
    store.run(0.1)
    write = rank.start(CLAIM, [block])
    while not any(batch.step is step for batch in write.batches):
        store.step()
    store.maps.append(Map(tuple("bbbb"), since=(2, 3, 3, 3)))
    store.tell_all()
    assert rank.finish(write).codes == bytes([codes.STORED])
    assert block in store.nodes["b"].staged[write.offload.tag]


def test_a_walk_at_a_holder_that_leaves_the_map_gets_a_whole_answer():
    store, blocks = Store("aaaa"), [block_id(0, 1), block_id(0, 2)]
    store.move(0, "b")
    store.put(blocks[0], 7)
    rank = Rank(store)
    store.run(0.1)
    answers = rank.walk(blocks)
    store.maps.append(Map(tuple("bbbb"), since=(2, 3, 3, 3)))
    store.tell_all()
    store.run(0.3)
    assert answers[0].held == b"\1\0" and not isinstance(answers[0], PartialReach)


@pytest.mark.parametrize("step", [GET, CLAIM])
@pytest.mark.parametrize("dead", ["link", "node"])
def test_a_link_that_has_died_unnoticed_while_idle_is_replaced_in_time(step, dead):
    store, block = Store("aaaa"), block_id(0, 1)
    store.put(block, 7)
    rank = Rank(store)
    store.run(0.2)
    rank.backend.clients["a"].inbox = deque(maxlen=0)
    store.nodes["a"].is_silent = dead == "node"
    store.run(RECOVERY_S + 0.1)
    began_s = store.loop.now
    task = rank.finish(rank.start(step, [block]))
    assert task.codes[0] == (codes.HIT if dead == "link" else codes.NODE_UNHEALTHY)
    assert store.loop.now - began_s < NODE_SILENCE_S + 0.1


def test_a_task_that_is_stopped_while_it_waits_for_a_map_ends_at_once():
    store = Store("aaaa")
    rank = Rank(store)
    store.move(0, "b")
    store.nodes["a"].version = 2
    task = rank.start(GET, [block_id(0, 1)])
    while not store.nodes["a"].requests:
        store.step()
    rank.transfers.stop(task, codes.DEADLINE)
    assert rank.done == [task] and task.codes == bytes([codes.DEADLINE])
    store.run(0.3)
    assert rank.done == [task] and not store.nodes["b"].requests


@pytest.mark.parametrize("step", [GET, LOOKUP])
def test_a_reader_refuses_another_write_than_the_one_it_wants_whatever_the_node_says(step):
    store = filled()
    for node in store.nodes.values():
        node.ignores_wanted = True
    rank = Rank(store)
    task = rank.finish(rank.start(step, BLOCKS[:3], [STAMPS[0], STAMPS[1] + 1, 0]))
    assert task.codes == bytes([codes.HIT, codes.ABSENT, codes.HIT])
    assert (task.stamps[0], task.stamps[2]) == (STAMPS[0], STAMPS[2])


def test_a_copy_is_written_under_its_originals_stamp():
    store = Store("aaaa")
    rank, copy = Rank(store), block_id(1, 1)
    task = rank.finish(rank.start(CLAIM, [copy], wanted=[77]))
    assert list(task.stamps) == [77] and store.nodes["a"].staged[task.offload.tag] == {copy: 77}
