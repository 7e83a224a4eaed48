"""Where walks put blocks and read them, on many nodes' indexes and with no I/O."""

from array import array
from collections import Counter, defaultdict
from cProfile import Profile
from dataclasses import dataclass
from itertools import groupby, pairwise
from operator import itemgetter
from random import Random

import pytest
from indexes import store
from msgspec.structs import replace

from kvpact.executor.matching.prompts import Prompts
from kvpact.executor.matching.spares import first_entries
from kvpact.executor.matching.walk import NARROW_CUTS, Walk
from kvpact.keys.chains import LANE_BLOCKS, PIECE_BLOCKS, WIDTH, Cursor, Groups, homes
from kvpact.keys.identity import split_ids
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.index.published import Published
from kvpact.node.memory.arena import footprint
from kvpact.protocol import codes
from kvpact.protocol.messages import SUCCESSOR_BYTES
from kvpact.timing import SHORT_WAIT_S, TICK_S

RUN_BLOCKS = WIDTH * LANE_BLOCKS
NODE_COUNTS = [1, 2, 3, 4, 6, 48]


@dataclass
class Match:
    hits: int
    places: list  # one for each block
    end: Cursor
    miss: int
    read_at: list  # a place for each hit


class Nodes:
    """As a walk sees the store. A block's hash is also its name. Answers come in a seeded order."""

    def __init__(self, count, seed=0):
        self.rng, self.now = Random(seed), 0.0
        self.owners, self.node_count = range(count), count
        self.groups = Groups(count, min(WIDTH, count))
        self.indexes = [Index(1 << 26) for _ in self.owners]
        self.stops_at_gaps = False  # as Valkey does
        self.past_homes = None
        self.away = ()  # known to be sick
        self.silent = set()  # not known to be
        self.waits_s, self.asked = Counter(), Counter()
        self.prompts = [Prompts(), Prompts()]  # of two ranks
        self.rounds = 0  # of the last match: how many of its questions had to follow one another
        self._answers, self._round = [], 0
        self._names, self._forks = defaultdict(set), defaultdict(set)  # as watches show them

    def names(self, count):
        return [self.rng.randbytes(12) for _ in range(count)]

    def node(self, place):
        return place % self.node_count

    def usable(self, place):
        return self.node(place) not in self.away

    def walk(self, place, ids, successors, answered, terms):
        if not self.usable(place):
            return answered(None)
        self.asked[node := self.node(place)] += 1
        if node not in self.silent:
            self._answers.append((self._round + 1, node, split_ids(ids), successors, answered))

    @property
    def first_entries(self):
        return first_entries(self.owners)

    def forks_without(self, place, names):
        return self._forks[place] if names.isdisjoint(self._names[place]) else None

    def withdraw(self, answered):
        pass

    def note_head(self, place, heads):
        pass

    def mark_fork(self, place, block):
        self.indexes[self.node(place)].published.marks.add(block)
        note(self._forks, [block])

    def match(self, hashes, after=None, most_answers=1 << 30):
        """Copies are made at once. With `most_answers`, a deadline may cut it short."""
        results, chain = [], [*after.hashes, *hashes] if after else hashes
        walk = Walk(
            self, self.rng.choice(self.prompts), chain, chain, after and after.tail, results.append
        )
        self.rounds = self._round = 0
        walk.start()
        while self._answers and most_answers and not results:
            most_answers -= 1
            self._answer(*self._answers.pop(self.rng.randrange(len(self._answers))))
        if most_answers:
            walk.tick(0), walk.tick(TICK_S)
        walk.stop(codes.DEADLINE)
        self._answers.clear()
        (result,) = results
        copies = {(c.target, chain[c.position]): c.stamp for c in result.copies}
        self.save([name for _, name in copies], [place for place, _ in copies], copies)
        plan = result.plan
        places = places_of(plan.pieces)
        assert len(places) == len(hashes)
        read_at = places[: plan.hits]
        for place, start, stop in result.shortcuts:
            read_at[start:stop] = [place] * (stop - start)
        assert len(read_at) == plan.hits and all(map(self.holds, hashes, read_at))
        end = Cursor.at_end(after, tuple(hashes), plan.tail)
        return Match(plan.hits, places, end, plan.miss, read_at)

    def hits_in_parts(self, hashes, ends=None):
        if ends is None:
            inner = range(1, len(hashes))
            ends = self.rng.sample(inner, min(len(inner), self.rng.choice((0, 1, 3))))
        after = None
        for start, stop in pairwise([0, *sorted(ends), len(hashes)]):
            found = self.match(hashes[start:stop], after)
            if start + found.hits < stop:
                return start + found.hits
            after = found.end
        return len(hashes)

    def holds(self, name, place):
        return block_id(name, place) in self.indexes[self.node(place)].published.segments

    def save(self, hashes, places, copies=None):
        """`copies` has their stamps, by place and hash."""
        for place, same in groupby(
            sorted(zip(places, hashes, strict=False), key=itemgetter(0)), itemgetter(0)
        ):
            absent = [block_id(name, place) for _, name in same if not self.holds(name, place)]
            if absent and self.usable(place):
                own = [copies[place, block[4:]] for block in absent] if copies else ()
                store(self.indexes[self.node(place)], absent, stamps=own)
                note(self._names, absent)

    def serve(self, hashes):
        found = self.match(hashes)
        self.save(hashes, found.places)
        return found

    def save_narrow(self, hashes, heads):
        """As release 0.2 did: each run on one node, at either of its homes."""
        for head, end in pairwise([*heads, len(hashes)]):
            place = self.rng.choice(homes(hashes[head], self.owners))
            self.save(hashes[head:end], [place] * (end - head))
        for index in self.indexes:  # as after a restart
            policy = index.published.policy
            policy.resume(policy.held_bytes)

    def _answer(self, number, node, blocks, successors, answered):
        self._round, self.rounds = number, max(self.rounds, number)
        index = self.indexes[node]
        held, _ = index.holdings(blocks, index.order, (), SHOW_ALL)
        if self.stops_at_gaps:
            held = held.partition(b"\0")[0].ljust(len(held), b"\0")
        reach = index.published.walk(blocks, held, successors, self.now, 0.0)
        reach.offload_wait_s = reach.reload_wait_s = self.waits_s[node]
        note(self._forks, [blocks[number - 1] for number in reach.forks])
        answered(reach)


def note(by_place, blocks):
    for block in blocks:
        by_place[int.from_bytes(block[:4], "little")].add(block[4 : 4 + SUCCESSOR_BYTES])


def block_id(name, place):
    return place.to_bytes(4, "little") + name


def places_of(pieces):
    return [place for place, count in pieces for _ in range(count)]


@pytest.mark.parametrize("count", [1, 2, 3, 4, 8, 48])
def test_a_run_is_dealt_in_pieces_over_one_group(count):
    nodes = Nodes(count)
    width = nodes.groups.width
    used = [nodes.node(place) for place in nodes.serve(nodes.names(width * LANE_BLOCKS)).places]
    assert len(set(used)) == width
    assert used == [node for node in used[::PIECE_BLOCKS][:width] for _ in range(16)] * 16


@pytest.mark.parametrize("count", [5, 6, 7])
def test_in_a_small_store_a_long_run_lies_on_the_nodes_of_both_its_homes(count):
    nodes = Nodes(count)
    for _ in range(20):
        hashes = nodes.names(RUN_BLOCKS)
        places = nodes.match(hashes).places
        both = [p for home in homes(hashes[0], nodes.owners) for p in nodes.groups.lanes(home)]
        blocks = Counter(map(nodes.node, places))
        assert blocks.keys() == set(map(nodes.node, both))
        assert max(blocks.values()) < RUN_BLOCKS / len(blocks) + WIDTH * PIECE_BLOCKS
        assert len(set(places[:LANE_BLOCKS])) == WIDTH
        pieces, _ = nodes.match(hashes[:100]).end.tail.grow(hashes[100:])
        assert places_of(pieces) == places[100:]
    nodes.waits_s = Counter(dict.fromkeys(nodes.owners, SHORT_WAIT_S))
    assert len(set(nodes.match(hashes).places)) == WIDTH


@pytest.mark.parametrize(("capacity_blocks", "used"), [(1000, 2 * WIDTH), (5000, WIDTH)])
def test_a_long_run_lies_on_both_its_homes_if_nodes_are_small(capacity_blocks, used):
    nodes = Nodes(48)
    nodes.indexes = [Index(capacity_blocks * footprint(1)) for _ in nodes.owners]
    for node in nodes.owners:
        nodes.save(nodes.names(1), [node])
    hashes = nodes.names(RUN_BLOCKS)
    assert len(set(nodes.serve(hashes).places)) == used
    assert nodes.hits_in_parts(hashes) == RUN_BLOCKS


def test_the_groups_of_48_nodes_are_twelve_and_get_even_shares():
    nodes = Nodes(48)
    chains = [nodes.match(nodes.names(64)).places for _ in range(1200)]
    groups = Counter(frozenset(map(nodes.node, places)) for places in chains)
    assert len(groups) == 12 and max(groups.values()) < 130


@pytest.mark.parametrize("count", NODE_COUNTS)
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("cut_short", [0, 0.3])
def test_a_tree_of_chains_is_found_whole_however_its_writers_raced(count, seed, cut_short):
    """Writers match in parts, extend, and later store any prefix of their misses. Nodes' waits
    change all the time, and some walks end after only a few answers."""
    nodes = Nodes(count, seed)
    rng = nodes.rng
    for _ in range(6):
        chains, pending, stored = [nodes.names(rng.choice((3, 40, 300, 1100)))], [], []
        for _ in range(24):
            nodes.waits_s = Counter({node: rng.choice((0, 0, 0.1, 2)) for node in nodes.owners})
            if pending and rng.random() < 0.5:
                hashes, places = pending.pop(rng.randrange(len(pending)))
                hashes = hashes[: rng.choice((len(hashes), rng.randint(1, len(hashes))))]
                nodes.save(hashes, places)
                stored.append(hashes)
                if rng.random() < 0.5:  # a check makes fork points too
                    assert nodes.hits_in_parts(hashes) == len(hashes)
                continue
            parent = rng.choice(chains)
            kept = rng.choice((len(parent), rng.randint(1, len(parent)), 16, 64))
            chains.append(hashes := parent[:kept] + nodes.names(rng.choice((0, 1, 20, 150, 900))))
            pending.append((hashes, plan_in_parts(nodes, hashes, cut_short)))
        assert [nodes.hits_in_parts(hashes) for hashes in stored] == list(map(len, stored))


def plan_in_parts(nodes, hashes, cut_short):
    rng, places, after, inner = nodes.rng, [], None, range(1, len(hashes))
    ends = sorted(rng.sample(inner, min(len(inner), rng.choice((0, 0, 1, 2)))))
    for start, stop in pairwise([0, *ends, len(hashes)]):
        if after and rng.random() < 0.4:
            pieces, tail = after.tail.grow(hashes[start:stop])
            places += places_of(pieces)
            after = Cursor.at_end(after, tuple(hashes[start:stop]), tail)
        else:
            answers = rng.randrange(20) if rng.random() < cut_short else 1 << 30
            found = nodes.match(hashes[start:stop], after, answers)
            places, after = places + found.places, found.end
    return places


@pytest.mark.parametrize("count", NODE_COUNTS)
@pytest.mark.parametrize("run_blocks", [8, 85, 128, 255, 256])
def test_narrow_runs_are_found_whole_and_in_parts_and_can_be_continued(count, run_blocks):
    nodes = Nodes(count, run_blocks)
    boundary = nodes.groups.run_blocks
    for length in (5, 17, 200, boundary + 3, boundary + 300):
        hashes, cuts = nodes.names(length), NARROW_CUTS if run_blocks > 192 else ()
        heads = {*range(0, length, run_blocks), *(cut for cut in cuts if cut < length)}
        nodes.save_narrow(hashes, sorted(heads))
        assert nodes.match(hashes).hits == length
        for end in {1, 16, run_blocks, boundary - 1, boundary, boundary + 1, length - 1}:
            assert end >= length or nodes.hits_in_parts(hashes, [end]) == length, end
        for more in (1, 40, 300):
            hashes = hashes + nodes.names(more)
            assert nodes.serve(hashes).hits == len(hashes) - more
            assert nodes.hits_in_parts(hashes) == len(hashes)


@pytest.mark.parametrize("count", NODE_COUNTS)
@pytest.mark.parametrize("seed", range(3))
def test_holes_end_the_hits_and_one_request_fills_them(count, seed):
    nodes = Nodes(count, seed)
    for length in (20, 100, 700, RUN_BLOCKS + 200):
        hashes = nodes.names(length)
        places = nodes.serve(hashes).places
        holes = nodes.rng.sample(range(length), 3)
        for at in holes:
            published = nodes.indexes[nodes.node(places[at])].published
            published.drop([block_id(hashes[at], places[at])], array("Q", [0]))
        again = nodes.serve(hashes)
        assert (again.hits, again.miss) == (min(holes), codes.ABSENT)
        assert again.places == places  # so the blocks that were left are not stored twice
        assert nodes.hits_in_parts(hashes) == length


@pytest.mark.parametrize("count", NODE_COUNTS[1:])
def test_while_a_node_is_away_chains_are_stored_whole_and_stay_so_once_it_is_back(count):
    nodes = Nodes(count)
    old = [nodes.names(150) for _ in range(30)]
    places = [nodes.serve(hashes).places for hashes in old]
    nodes.away = (0,)
    for hashes, its in zip(old, places, strict=True):
        first = next((at for at, place in enumerate(its) if not nodes.usable(place)), 150)
        found = nodes.serve(hashes)
        assert found.hits == first and (first == 150 or found.miss == codes.NODE_UNHEALTHY)
    new = [nodes.names(2 * RUN_BLOCKS + 50) for _ in range(8)]
    for hashes in new:
        pieces, _ = nodes.serve(hashes[:300]).end.tail.grow(hashes[300:])
        nodes.save(hashes[300:], places_of(pieces))
    for nodes.away in ((0,), ()):
        assert [nodes.hits_in_parts(hashes) for hashes in old + new] == list(map(len, old + new))


def test_a_walk_waits_for_a_silent_node_only_if_that_may_have_its_next_block():
    nodes = Nodes(48)
    hashes = nodes.names(64)
    places = nodes.serve(hashes).places
    nodes.silent = set(nodes.owners) - set(map(nodes.node, places))
    assert (found := nodes.match(hashes)).hits == 64 and found.miss != codes.DEADLINE
    nodes.silent = {nodes.node(places[32])}
    assert (found := nodes.match(hashes)).hits == 32 and found.miss == codes.DEADLINE


def test_a_new_run_goes_to_the_home_with_the_shorter_wait_and_a_lane_avoids_a_long_one():
    nodes = Nodes(48)
    hashes = nodes.names(64)
    first, second = map(nodes.groups.lanes, homes(hashes[0], nodes.owners))
    assert set(map(nodes.node, first)).isdisjoint(map(nodes.node, second))
    assert nodes.match(hashes).places[::PIECE_BLOCKS] == list(first)
    nodes.waits_s[nodes.node(first[2])] = SHORT_WAIT_S / 2
    assert nodes.match(hashes).places[::PIECE_BLOCKS] == list(second)
    nodes.save(hashes[:16], first[:1] * 16)
    assert nodes.match(hashes).places[::PIECE_BLOCKS] == list(first)
    nodes.waits_s[nodes.node(first[2])] = 2 * SHORT_WAIT_S
    assert nodes.match(hashes).places[::PIECE_BLOCKS] == [*first[:2], second[2], first[3]]


def test_chats_behind_a_prompt_go_on_in_runs_of_their_own():
    nodes = Nodes(48)
    prompt = nodes.names(100)
    chats = [prompt + nodes.names(24) for _ in range(30)]
    assert len({nodes.serve(chat).places[-1] for chat in chats}) >= len(chats) - 1
    assert {nodes.match(chat).hits for chat in chats} == {124}


@pytest.mark.parametrize("count", [3, 6, 9, 48])
def test_a_viral_prompt_is_read_from_all_nodes_and_survives_any_one(count):
    nodes = Nodes(count)
    prompt, read = nodes.names(192), Counter()
    for _ in range(200):
        nodes.now += 0.25
        nodes.serve(prompt + nodes.names(1))
    for _ in range(400):
        nodes.now += 0.01
        found = nodes.serve(prompt + nodes.names(1))
        assert found.hits == len(prompt) and len(set(found.read_at)) <= WIDTH
        read.update(map(nodes.node, found.read_at))
    assert max(read.values()) <= 1.5 * read.total() / count
    for node in nodes.owners:
        nodes.away = (node,)
        assert nodes.match(prompt + nodes.names(1)).hits == len(prompt)


@pytest.mark.parametrize("seed", range(10))
def test_a_run_that_went_on_at_its_other_home_is_found_on_nodes_that_stop_at_gaps(seed):
    nodes = Nodes(6, seed)
    nodes.groups, nodes.stops_at_gaps = Groups(6, 1), True
    chain = nodes.names(90)
    first, second = homes(chain[0], nodes.owners)
    nodes.save(chain[:80], [first] * 30 + [second] * 20 + [first] * 30)
    assert nodes.serve(chain).hits == 80
    assert nodes.hits_in_parts(chain) == 90


@pytest.mark.parametrize(
    ("prompt_blocks", "stored", "new", "rounds", "questions"),
    [
        (0, 0, 16, 1, 2),
        (0, 8, 8, 2, 4),
        (0, 0, 300, 1, 8),
        (0, 200, 100, 2, 10),
        (10, 0, 300, 1, 9),
        (10, 200, 100, 2, 11),
        (200, 0, 300, 1, 12),
        (200, 200, 100, 2, 14),
    ],
)
def test_what_a_match_costs(prompt_blocks, stored, new, rounds, questions):
    nodes = Nodes(48)
    prompt = nodes.names(prompt_blocks)
    for _ in range(500):  # until it has all its spares
        nodes.now += 0.01
        nodes.serve(prompt + nodes.names(1))
    chain = prompt + nodes.names(stored)
    if stored:
        nodes.serve(chain)
    nodes.asked.clear()
    assert nodes.match(chain + nodes.names(new)).hits == len(chain)
    assert nodes.rounds == rounds and nodes.asked.total() <= questions


@pytest.mark.parametrize("seed", range(5))
def test_a_rank_that_expects_a_lost_fork_point_stores_where_other_ranks_look(seed):
    nodes = Nodes(48, seed)
    nodes.prompts, prompt = [Prompts()], nodes.names(10)
    for _ in range(12):
        chat = prompt + nodes.names(40)
        places = nodes.serve(chat).places
    node = nodes.node(places[0])
    nodes.indexes[node] = Index(1 << 26)
    nodes.save(chat[:10], places)
    chat += nodes.names(40)
    nodes.serve(chat)
    nodes.prompts = [Prompts()]
    assert nodes.match(chat).hits == len(chat)


def test_a_chain_that_is_read_again_and_again_leaves_a_crowded_node():
    nodes = Nodes(48)
    hashes = nodes.names(640)
    places = nodes.serve(hashes).places
    crowded = nodes.node(places[20])
    nodes.waits_s[crowded] = 2 * SHORT_WAIT_S
    reads = [nodes.match(hashes).places for _ in range(4)]
    assert reads[:3] == [places] * 3
    moved = [old for old, new in zip(places, reads[3], strict=True) if old != new]
    assert moved == [places[20]] * 160
    assert sum(index.stats.published for index in nodes.indexes) == 640 + 160


def test_a_long_retained_prompt_takes_a_few_calls_for_each_block(monkeypatch):
    """K848."""
    walk = Published.walk

    def all_retained(published, blocks, held, *rest):
        return replace(walk(published, blocks, held, *rest), retained=held.rfind(b"\1") + 1)

    monkeypatch.setattr(Published, "walk", all_retained)
    nodes = Nodes(8)
    nodes.serve(chain := nodes.names(4096))
    with Profile() as profile:
        assert nodes.match(chain).hits == len(chain)
    assert sum(entry.callcount for entry in profile.getstats()) < 20 * len(chain)
