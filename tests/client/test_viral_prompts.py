"""A viral prompt is asked for and read all over the store, and no chain behind it is lost."""

from array import array
from collections import Counter
from itertools import count
from random import Random

import pytest
from client.test_placing import RUN_BLOCKS, Nodes, block_id
from client.test_racks import both_kinds, dealt
from cluster import eventually, together
from indexes import stamps

from kvpact.executor.matching.prompts import Prompts
from kvpact.executor.matching.spares import Spares
from kvpact.executor.matching.walk import Walk
from kvpact.keys.chains import PLACES, WIDTH, homes, owner
from kvpact.keys.forms import place_of
from kvpact.protocol.keeping import Keeping
from kvpact.timing import TICK_S


def heat_up(nodes, prompt, requests=400, others=0):
    """Returns how many of its blocks were read on each node."""
    read = Counter()
    for _ in range(requests):
        nodes.now += 0.02
        found = nodes.serve(prompt + nodes.names(1))
        read.update(owner(nodes.owners, place) for place in found.read_at)
        for _ in range(others):
            nodes.match(nodes.names(1))
    return read


@pytest.mark.parametrize("nodes", [5, 6, 9, 48, 1001])
@pytest.mark.parametrize("blocks", [1, 17, 200, 1500])
def test_spares_give_all_nodes_the_same_share(nodes, blocks):
    rng, places = Random(nodes), set()
    spares = Spares([b"hash"] * blocks, WIDTH, range(nodes), nodes)
    for _ in range(10 * spares.most):
        if parts := spares.draw(rng.randbytes(8), spares.most, lambda _: True):
            assert [at for _, *span in parts for at in range(*span)] == list(range(blocks))
            assert max(stop - start for _, start, stop in parts) < blocks / len(parts) + 1
            places.update(parts)
    held = Counter(place % nodes for place, _, _ in places)
    assert max(places)[0] < PLACES and len(set(held.values())) == 1 and len(held) > 0.85 * nodes


@both_kinds
@pytest.mark.parametrize("blocks", [4, 70])
def test_no_node_gets_twice_the_mean_of_questions_even_while_a_rack_is_lost(kind, blocks):
    nodes = kind(dealt(8, 8, 8))
    heat_up(nodes, prompt := nodes.names(blocks), 300, others=1)
    for lost, left in ((None, 24), ("r1", 16)):
        nodes.lose(lost), nodes.asked.clear()
        read = heat_up(nodes, prompt, 500, others=1)
        assert read.total() == 500 * blocks and len(read) == left
        asked = Counter(owner(nodes.owners, entry) for entry in nodes.asked.elements())
        assert max(asked.values()) < 2 * asked.total() / left


def test_a_prompt_that_is_rare_in_the_whole_store_gets_few_copies():
    nodes = Nodes(200)
    assert 2 <= len(heat_up(nodes, nodes.names(4), 150, others=40)) < 50


@pytest.mark.parametrize("blocks", [10, 16, 70, RUN_BLOCKS, RUN_BLOCKS + 20])
def test_the_chains_that_went_on_in_a_viral_prompts_own_run_are_found(blocks):
    nodes = Nodes(16)
    prompt = nodes.names(blocks)
    early, late, later = chains = [prompt + nodes.names(40) for _ in range(3)]
    places = nodes.match(late).places
    nodes.serve(early)
    heat_up(nodes, prompt, 150)
    nodes.save(late, places), nodes.serve(later)
    for nodes.prompts in (nodes.prompts[:], [Prompts()]):  # noqa: B020
        assert {nodes.hits_in_parts(chain) for chain in chains * 5} == {blocks + 40}


def test_a_silent_spare_delays_a_walk_by_a_few_ticks():
    nodes, results = Nodes(48), []
    heat_up(nodes, prompt := nodes.names(10))
    chain = prompt + nodes.names(5)
    nodes.asked.clear()
    nodes.silent = {nodes.node(nodes.serve(chain).read_at[0])}
    assert nodes.asked.total() == 3
    (walk := Walk(nodes, nodes.prompts[0], chain, chain, None, results.append)).start()
    for tick in range(5):
        while nodes._answers:
            nodes._answer(*nodes._answers.pop())
        walk.tick(1.01 * tick * TICK_S)
    assert results[0].plan.hits == len(chain)


@pytest.mark.parametrize("knows_only_its_start", [False, True])
def test_a_chain_is_found_whose_writer_stored_a_viral_prompts_end_again(knows_only_its_start):
    nodes = Nodes(48)
    heat_up(nodes, prompt := nodes.names(20), 600)
    warm, nodes.prompts = nodes.prompts, [Prompts()]
    for _ in range(12):
        nodes.serve(prompt[:5] + nodes.names(1))
    for place in homes(prompt[0], nodes.owners):
        ids = [block_id(name, place) for name in prompt[5:]]
        nodes.indexes[nodes.node(place)].published.drop(ids, array("Q", [0] * len(ids)))
    nodes.prompts = nodes.prompts if knows_only_its_start else [Prompts()]
    if nodes.serve(chain := prompt + nodes.names(5)).hits != 5:
        raise RuntimeError("the homes have not lost the prompt's end")
    nodes.prompts = warm
    assert nodes.match(chain).hits == len(chain)


def test_a_prompt_is_found_that_was_stored_again_under_the_keys_of_a_lost_spare():
    """K488."""
    nodes = Nodes(48)
    heat_up(nodes, prompt := nodes.names(10))
    found = nodes.match(prompt + nodes.names(1))
    assert found.read_at[0] not in homes(prompt[0], nodes.owners)
    (emptied := Nodes(48)).save(prompt, found.places)
    assert emptied.match(prompt).hits == len(prompt)


def at_home(nodes, prompt, place):
    """A node's index, and the ids and stamps that stand for any write of a short prompt there."""
    ids = [block_id(name, place) for name in prompt]
    return nodes.indexes[nodes.node(place)], ids, array("Q", [0] * len(ids))


@pytest.mark.parametrize("which", [0, 1])
@pytest.mark.parametrize("count", [4, 48])
def test_keys_name_the_retained_copy_of_a_prompt_though_all_copies_are_read(count, which):
    """K490."""
    nodes = Nodes(count)
    heat_up(nodes, prompt := nodes.names(10), 100)
    index, ids, _ = at_home(nodes, prompt, home := homes(prompt[0], nodes.owners)[which])
    index.keeper.amend(ids[:6], array("Q", stamps(index, ids[:6])), Keeping(retained_s=1e9))
    heat_up(nodes, prompt, 800)
    matches = [nodes.match(prompt + nodes.names(1)) for _ in range(100)]
    assert {place for found in matches for place in found.places[:6]} == {home}
    assert len({found.read_at[0] for found in matches}) >= (2 if count == 4 else 8)


def test_a_viral_prompt_that_was_written_anew_gets_spares_of_the_new_write():
    """Or its keys would name a write that only the old spares have."""
    nodes = Nodes(16)
    heat_up(nodes, prompt := nodes.names(10))
    for place in homes(prompt[0], nodes.owners):
        index, *writes = at_home(nodes, prompt, place)
        index.published.drop(*writes)
    warm, nodes.prompts = nodes.prompts, [Prompts()]
    assert nodes.serve(prompt).hits == 0
    nodes.prompts = warm
    heat_up(nodes, prompt, 800)
    matches = [nodes.match(prompt + nodes.names(1)) for _ in range(100)]
    pairs = {(found.places[0], found.read_at[0]) for found in matches}
    assert len({read for _, read in pairs}) > 8
    for pair in pairs:
        named, read = (stamps(*at_home(nodes, prompt, place)[:2]) for place in pair)
        assert named == read


@pytest.mark.slow
@together
def test_real_nodes_tell_of_a_chain_that_joins_a_viral_prompts_run_late(cluster):
    for _ in range(6):
        cluster.add_node("16MiB")
    cluster.start()
    writer, reader = (cluster.replica(ranks=1, slice_bytes=256) for _ in range(2))
    prompt, chats, places = [b"prompt %d" % n for n in range(8)], count(), set()
    early, late = ([*prompt, name] for name in (b"early", b"late"))
    late_keys = writer.run("match", late).keys
    assert all(writer.run("offload", writer.run("match", early).keys, range(9)).ok)

    def questions_for(matches):
        """Each match also tells its run's node of the fork point. That is no question."""
        before = sum(node.stats().requests for node in cluster.nodes)
        for _ in range(matches):
            found = reader.run("match", [*prompt, b"chat %d" % next(chats)])
            assert found.leading_hits == len(prompt)
            places.add(place_of(found.keys[0]))
        return sum(node.stats().requests for node in cluster.nodes) - before - matches

    # One question for the spare, and two for the chat's own run.
    eventually(lambda: questions_for(100) < 350, 60)
    assert reader.run("match", early).leading_hits == 9
    assert all(writer.run("offload", late_keys, range(9)).ok)
    assert reader.run("match", late).leading_hits == 9

    def is_read_on_all_nodes():
        keys = reader.run("match", [*prompt, b"chat %d" % next(chats)]).keys[:8]
        assert all(reader.run("reload", keys, range(8)).ok)
        return all(node.stats().hits for node in cluster.nodes)

    eventually(is_read_on_all_nodes, 60)
    assert places <= {*homes(prompt[0], range(6))}
