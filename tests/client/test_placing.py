"""Where walks put blocks and read them, on many nodes' indexes and with no I/O."""

import random
from collections import Counter
from itertools import groupby
from operator import itemgetter

import pytest
from indexes import run_of, store

from kvpact.chains import homes
from kvpact.executor.placing import CUTS, MAX_CUT_CHAIN_BLOCKS, UNCUT_BLOCKS
from kvpact.executor.prompts import UNREAD_BEGINNINGS, Prompts
from kvpact.executor.walk import Walk
from kvpact.health.patience import LONGEST_TIMEOUT_S
from kvpact.identity import split_ids
from kvpact.store.index import Index
from kvpact.store.load import Load

SIZE = 512


class Nodes:
    """As a walk sees the store. A block's hash is also its name."""

    def __init__(self, count):
        self.owners = self.entries = range(count)
        self.indexes = [Index(1 << 22) for _ in self.owners]
        self.loads = Counter()
        self.asked = Counter()
        self.prompts = Prompts()
        self.now = 0.0

    def reading(self):
        """Let the replica show that it reloads chains from their first block."""
        hashes = names(random.Random("reading"), 1)
        self.serve(hashes), self.serve(hashes)
        return self

    def usable(self, place):
        return True

    steady = usable

    def defers(self, place):
        return False

    def unusable_entries(self, most):
        return ()

    def node(self, place):
        return place % len(self.owners)

    def walk(self, place, ids, done):
        index = self.indexes[node := self.node(place)]
        reach = index.walk(split_ids(ids), index.order, False, self.now)
        reach.load = self.loads[node]
        self.asked[node] += 1
        done(reach)

    def match(self, hashes):
        """The count of hits, and each block's place. Copies are made at once."""
        results = []
        Walk(self, self.prompts, hashes, hashes, None, SIZE, results.append).start()
        (result,) = results
        for copy in result.copies:
            self.save([hashes[copy.position]], [copy.target])
        return result.plan.hits, [place for place, count in result.plan.runs for _ in range(count)]

    def save(self, hashes, places):
        for place, run in groupby(zip(places, hashes, strict=True), itemgetter(0)):
            index = self.indexes[self.node(place)]
            blocks = [place.to_bytes(4, "little") + name for _, name in run]
            if absent := [block for block in blocks if block not in index.published.segments]:
                store(index, absent, SIZE)

    def serve(self, hashes):
        hits, places = self.match(hashes)
        self.save(hashes[hits:], places[hits:])
        if hits:
            self.prompts.reloaded(hashes[0])
        return hits, places


def names(rng, count):
    return [block[4:] for block in run_of(rng, count)]


def test_each_part_of_a_long_new_chain_takes_its_own_less_loaded_home():
    nodes, hashes = Nodes(500).reading(), names(random.Random(0), 200)
    _, places = nodes.match(hashes)
    heads = [places.index(place) for place in dict.fromkeys(places)]
    assert heads == [0, *CUTS]
    for head in heads:
        nodes.loads = Counter({nodes.node(places[head]): 1 << 30})
        moved = nodes.match(hashes)[1]
        assert [at for at in heads if moved[at] != places[at]] == [head]


def test_a_chain_that_is_short_or_has_a_stored_beginning_is_not_cut():
    nodes, hashes = Nodes(48).reading(), names(random.Random(0), 200)
    assert len(set(nodes.serve(hashes[:UNCUT_BLOCKS])[1])) == 1
    assert len(set(nodes.serve(hashes)[1])) == 1


def test_a_very_long_chain_is_not_cut():
    nodes, hashes = Nodes(48).reading(), names(random.Random(0), MAX_CUT_CHAIN_BLOCKS + 1)
    assert len(set(nodes.match(hashes)[1])) == 2 < len(set(nodes.match(hashes[:-1])[1]))


def test_only_a_replica_that_reloads_the_beginnings_of_chains_cuts_them():
    rng, nodes = random.Random(0), Nodes(48)

    def cuts():
        return len(set(nodes.match(names(rng, 200))[1])) > 1

    assert not cuts()
    nodes.serve(chain := names(rng, 20))
    nodes.serve(chain)
    for _ in range(UNREAD_BEGINNINGS):
        assert cuts()
        nodes.match(chain)
        nodes.prompts.reloaded(chain[10])
    assert not cuts()


def test_chats_that_raced_behind_a_new_prompt_go_on_in_runs_of_their_own():
    rng, nodes = random.Random(0), Nodes(48)
    prompt = names(rng, 100)
    chats = [prompt + names(rng, 24) for _ in range(8)]
    for chat, (_, places) in [(chat, nodes.match(chat)) for chat in chats]:
        assert len(set(places)) == 1
        nodes.save(chat, places)
    chats = [chat + names(rng, 24) for chat in chats]
    assert len({nodes.serve(chat)[1][-1] for chat in chats}) == len(chats)
    assert {nodes.match(chat)[0] for chat in chats} == {148}


@pytest.mark.parametrize("seed", range(4))
def test_a_cut_chain_is_found_whole_however_its_writers_raced(seed):
    """Writers match a prefix of one chain at any time, and later store any part of their misses.
    Some cut it and others do not. Those others do not ask ahead about the cuts, and once its first
    blocks are known as a short prompt, nobody does."""
    rng = random.Random(seed)
    for _ in range(25):
        nodes, hashes, pending, longest = Nodes(8).reading(), names(rng, 300), [], 0
        cutting = nodes.prompts
        for step in range(16):
            cutting.reloaded(hashes[0])
            nodes.prompts = cutting if rng.random() < 0.7 else Prompts()
            nodes.loads = Counter({node: rng.randrange(1 << 30) for node in nodes.owners})
            if step < 3 or not pending or rng.random() < 0.4:
                pending.append(nodes.match(hashes[: rng.randint(10, len(hashes))]))
                continue
            hits, places = pending.pop(rng.randrange(len(pending)))
            stop = rng.choice((len(places), rng.randint(hits, len(places))))
            nodes.save(hashes[hits:stop], places[hits:stop])
            longest = max(longest, stop)
            for _ in range(10 * (rng.random() < 0.2)):
                nodes.match(hashes[:5] + names(rng, 1))
            length = rng.choice((len(hashes), rng.randint(1, len(hashes))))
            assert nodes.match(hashes[:length])[0] == min(length, longest)


@pytest.mark.parametrize("joined_at", [10, 70, 140])
def test_a_walk_that_knows_only_a_short_prompt_asks_at_a_cut_that_a_racer_passed(joined_at):
    rng, nodes = random.Random(0), Nodes(48).reading()
    hashes = names(rng, 250)
    _, cut = nodes.match(hashes)
    assert len(set(cut)) == 1 + len(CUTS)
    nodes.save(hashes[:joined_at], cut[:joined_at])
    assert len(set(nodes.serve(hashes[:200])[1][joined_at - 1 :])) == 1
    nodes.save(hashes, cut)
    for _ in range(10):
        nodes.serve(hashes[:5] + names(rng, 1))
    assert nodes.prompts.find(hashes).length == 5
    assert nodes.match(hashes)[0] == len(hashes)


@pytest.mark.parametrize("count", [3, 9, 48, 200])
def test_a_viral_prompt_is_spread_over_many_nodes_and_each_reader_uses_few(count):
    rng, nodes = random.Random(0), Nodes(count)
    prompt, read = names(rng, 96), Counter()
    for _ in range(30):  # the copies are all made by the second walk that is asked to
        nodes.now += 0.05
        nodes.serve(prompt + names(rng, 1))
    for _ in range(400):
        nodes.asked.clear()
        hits, places = nodes.serve(prompt + names(rng, 1))
        assert hits == len(prompt)
        read.update(map(nodes.node, places[:hits]))
        most = max(4, min(count, 128) // 4)
        assert len(set(places[:hits])) <= most
        assert nodes.asked.total() <= most + 6  # 3 heads
    assert max(read.values()) < 1.25 * read.total() / min(count - 1, 128)


@pytest.mark.parametrize("copies_due", [False, True])
def test_a_walk_that_runs_out_of_time_inside_a_viral_prompt_plans_each_block_once(copies_due):
    """It has asked ahead about the stripes of the whole prompt, and found only its first run."""
    rng, nodes = random.Random(0), Nodes(48)
    prompt = names(rng, 96)
    for length in [30] * 10 + [96] * 60:
        nodes.now += 0.05
        nodes.serve(prompt[:length] + names(rng, 1))
    for _ in range(10):  # chains that keep the first run shared, from another replica
        other = prompt[:30] + names(rng, 1)
        Walk(nodes, Prompts(), other, other, None, SIZE, lambda result: None).start()
    assert nodes.prompts.find(prompt).viral == 96
    nodes.now += 2 * copies_due
    silent, answer = homes(prompt[30], nodes.owners), nodes.walk
    nodes.walk = lambda place, ids, done: place in silent or answer(place, ids, done)
    if copies_due:  # and the stripes have been lost
        nodes.indexes = [
            index if node in map(nodes.node, homes(prompt[0], nodes.owners)) else Index(1 << 22)
            for node, index in enumerate(nodes.indexes)
        ]
    hashes, results = prompt + names(rng, 4), []
    walk = Walk(nodes, nodes.prompts, hashes, hashes, None, SIZE, results.append)
    walk.start()
    walk.tick(0), walk.tick(LONGEST_TIMEOUT_S)
    (result,) = results
    assert (result.plan.hits, sum(count for _, count in result.plan.runs)) == (30, len(hashes))
    assert all(copy.position < 30 for copy in result.copies)


def load_after(*spells):
    """Each spell is some seconds, the bytes of each, and whether walks came in them."""
    load = Load()
    for seconds, moved_bytes, walks in spells:
        for _ in range(seconds):
            if walks:
                load.report()
            load.add(moved_bytes, 1.0)
    return load.report()


def test_a_node_that_was_out_of_reach_or_has_just_started_does_not_look_idle():
    assert load_after((60, 1000, True), (60, 0, False)) == pytest.approx(1000, abs=1)
    assert load_after((1, 1000, True)) == 1000
    assert load_after((60, 1000, True), (60, 0, True)) < 10


def test_a_lump_of_work_still_counts_after_some_seconds():
    assert load_after((60, 1000, True), (1, 5000, True), (5, 1000, True)) > 1200
