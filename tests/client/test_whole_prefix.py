"""A match finds a stored chain although a fork point is lost, or known only to a slow node, and
although the store's map has changed."""

from collections import defaultdict
from itertools import islice
from random import Random

import pytest
from client.test_placing import Nodes
from open_bugs import open_bug, promised

from kvpact.cluster.map import shares
from kvpact.cluster.map.storemap import Volume
from kvpact.executor.matching.past_homes import MAX_DEPTH, PastHomes
from kvpact.executor.matching.prompts import Prompts
from kvpact.keys.chains import WIDTH, Groups, homes, owner
from kvpact.node.index.index import Index
from kvpact.protocol import codes
from kvpact.sizes import MIN_RANGES


def store(nodes, chain):
    found = nodes.match(chain)
    nodes.save(chain[found.hits :], found.places[found.hits :])
    return found


def forked(nodes, prompt_blocks):
    """A prompt, and a chain whose own run begins after it."""
    prompt = nodes.names(prompt_blocks)
    places = store(nodes, prompt).places
    nodes.match(prompt + nodes.names(1))
    store(nodes, chain := prompt + nodes.names(40))
    return prompt, chain, places


@pytest.mark.parametrize("seed", range(10))
def test_a_chain_is_found_after_its_fork_point_was_lost_and_stored_again(seed):
    nodes = Nodes(48, seed)
    prompt, chain, places = forked(nodes, 8)
    if nodes.node(places[-1]) not in map(nodes.node, nodes.match(chain).places[8:]):
        nodes.indexes[nodes.node(places[-1])] = Index(1 << 26)
    store(nodes, prompt)
    assert nodes.match(chain).hits == len(chain)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("how", ["copy", "copy past the fork point", "after"])
def test_no_stored_block_is_absent_while_the_node_with_the_fork_point_is_slow(how, seed):
    nodes = Nodes(48, seed)
    # The fork point ends a piece, so its node is not asked about the blocks that follow.
    prompt, chain, places = forked(nodes, 32)
    after, rest = None, chain
    if how == "after":
        after, rest = nodes.match(chain[:34]).end, chain[34:]
        after.tail.in_run = 34  # as if that match had come before the fork point was made
    else:
        [other] = {*homes(prompt[0], nodes.owners)} - {places[0]}
        lanes = nodes.groups.lanes(other)
        nodes.save(chain[: 32 if how == "copy" else 34], [lanes[n // 16] for n in range(34)])
    nodes.silent = {nodes.node(places[-1])}
    found = nodes.match(rest, after)
    assert found.hits == len(rest) or found.miss != codes.ABSENT


def first_map(names, rng):
    return shares.first_map([Volume(name, name, 1) for name in names], rng)


def steps(store_map, wanted, rng):
    """Each map on the way to fair shares for these nodes."""
    while True:
        draft = shares.Draft(store_map)
        for name in sorted(set(wanted) - draft.members.keys()):
            draft.admit(Volume(name, name, 1))
        draft.even_out(wanted, list(draft.members))
        if not (store_map := draft.finish(rng)):
            return
        yield store_map


def past_homes(store_map):
    nodes = store_map.nodes
    owners = [nodes[index] for index in store_map.owners]
    return PastHomes(owners, store_map.since, Groups(MIN_RANGES, WIDTH))


def maps(rng):
    """A store that gains, drains and evicts nodes, and that some of the evicted return to."""
    wanted, evicted = [f"n{n}" for n in range(rng.choice((2, 4, 12)))], []
    yield (store_map := first_map(wanted, rng))
    for number in range(8):
        if len(wanted) > 2 and rng.random() < 0.4:
            wanted.remove(victim := rng.choice(wanted))
            if rng.random() < 0.5:
                (draft := shares.Draft(store_map)).evict(victim, wanted)
                evicted.append(victim)
                yield (store_map := draft.finish(rng))
        else:
            wanted.append(evicted.pop() if evicted and rng.random() < 0.5 else f"new{number}")
        for store_map in steps(store_map, wanted, rng):  # noqa: B020
            yield store_map


@pytest.mark.parametrize("seed", range(6))
def test_a_home_is_asked_whatever_maps_follow(seed):
    """By every walk while any of its lanes has not moved, and otherwise for a missing block."""
    rng, groups = Random(seed), Groups(MIN_RANGES, WIDTH)
    heads, used, asked_counts = [rng.randbytes(8) for _ in range(100)], {}, []
    for store_map in maps(rng):
        past = past_homes(store_map)
        for head in heads:
            current, former = past.homes(head)
            assert len({owner(past.owners, home) for home in current}) == len(current)
            asked_counts.append(len(current + former))
            used |= {(head, home): store_map.version for home in current}
        for (head, home), then in used.items():
            asked = set().union(*past.homes(head))
            if any(owner(store_map.since, lane) <= then for lane in groups.lanes(home)):
                assert home in asked
            assert home in asked or home in past.deep_homes(head)
    assert set(asked_counts[: len(heads)]) <= {1, 2} and max(asked_counts) <= MAX_DEPTH + 2


@pytest.mark.parametrize(("before", "after"), [(2, 3), (3, 2), (12, 13), (13, 12)])
def test_a_home_is_still_asked_after_its_blocks_have_followed_their_range(before, after):
    rng = Random(0)
    past = past_homes(first := first_map([f"n{n}" for n in range(before)], rng))
    used = {head: past.homes(head)[0] for head in (rng.randbytes(8) for _ in range(2000))}
    *_, last = steps(first, [f"n{n}" for n in range(after)], rng)
    past = past_homes(last)
    assert all(set(used[head]) <= set().union(*past.homes(head)) for head in used)


class MappedNodes(Nodes):
    """Each range has an index of its own, so its blocks follow it."""

    def __init__(self, count):
        super().__init__(1)
        self.groups, self.indexes = Groups(MIN_RANGES, WIDTH), defaultdict(lambda: Index(1 << 22))
        self._follow(first_map([f"n{n}" for n in range(count)], self.rng))

    def grow(self, count):
        *_, last = steps(self._map, [f"n{n}" for n in range(count)], self.rng)
        self._follow(last)

    def node(self, place):
        return place % len(self.owners)

    def usable(self, place):
        return owner(self.owners, place) not in self.away

    def _follow(self, store_map):
        self._map, self.node_count = store_map, len(store_map.nodes)
        self.past_homes = past_homes(store_map)
        self.owners = self.past_homes.owners


@pytest.mark.parametrize(("before", "after"), [(2, 12), (3, 30), (4, 5)])
def test_a_chain_at_its_second_home_is_found_after_a_small_store_has_grown(before, after):
    nodes = MappedNodes(before)
    nodes.away = ("n0",)
    chains = [nodes.names(nodes.rng.choice((3, 70))) for _ in range(300)]
    for chain in chains:
        store(nodes, chain)
    nodes.away = ()
    hits = [nodes.match(chain).hits for chain in chains]
    nodes.grow(after)
    assert [nodes.hits_in_parts(chain) for chain in chains] == hits


def test_a_new_chat_behind_an_unknown_prompt_takes_two_rounds_in_a_store_that_has_grown():
    nodes = MappedNodes(3)
    nodes.grow(30)
    for _ in range(20):
        prompt, _, _ = forked(nodes, 4)
        nodes.prompts = [Prompts()]
        assert nodes.match(prompt + nodes.names(200)).hits == 4
        assert nodes.rounds == 2


def forked_apart():
    """Stores with a chain whose own run shares no node with the fork point before it. Each comes
    with the nodes at that block's two homes, of which the first holds it."""
    for seed in range(100):
        nodes = Nodes(48, seed)
        prompt, chain, places = forked(nodes, 8)
        both = sorted(homes(prompt[0], nodes.owners), key=places[0].__ne__)
        own = set(map(nodes.node, nodes.match(chain).places[8:]))
        if own.isdisjoint(keepers := list(map(nodes.node, both))):
            yield nodes, chain, keepers


def hits_after_losing(nodes, lost, chain, part, restart=True):
    if restart:  # of the replicas, so that only the nodes can tell of the fork point
        nodes.prompts = [Prompts(), Prompts()]
    for node in lost:
        nodes.indexes[node] = Index(1 << 26)
    store(nodes, chain[:part])
    return nodes.match(chain).hits


@pytest.mark.parametrize("part", [9, 10, 30])
def test_a_chain_is_found_after_its_lost_fork_point_was_stored_again_with_a_part_of_it(part):
    for nodes, chain, keepers in islice(forked_apart(), 5):
        assert hits_after_losing(nodes, keepers[:1], chain, part) == len(chain)
        assert nodes.hits_in_parts(chain) == len(chain)


def test_a_fork_point_outlasts_the_loss_of_both_its_homes_one_after_the_other():
    nodes, chain, keepers = next(forked_apart())
    for node in keepers * 2:
        assert hits_after_losing(nodes, [node], chain, 10) == len(chain)


def test_a_chain_is_found_after_both_homes_of_its_fork_point_were_lost_at_once():
    for nodes, chain, keepers in islice(forked_apart(), 5):
        nodes.prompts = [Prompts()]
        nodes.match(chain[:8] + nodes.names(3))  # another chat behind the prompt
        assert hits_after_losing(nodes, keepers, chain, 10, restart=False) == len(chain)
        nodes.prompts = [Prompts()]  # a replica that has never met the prompt
        assert nodes.hits_in_parts(chain) == len(chain)


@open_bug("K16: nothing that is left names the head of the run")
def test_a_chain_is_found_after_both_homes_and_all_replicas_were_lost_at_once():
    nodes, chain, keepers = next(forked_apart())
    promised(hits_after_losing(nodes, keepers, chain, 10) == len(chain))
