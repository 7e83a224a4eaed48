"""Replicas that encrypt keep every promise, and their links show nothing of a slice."""

from collections import Counter
from unittest.mock import patch

import pytest

from kvpact import Kind
from kvpact.backends.slices import Pools
from kvpact.keys.keyring import Keyring
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.history import Write
from simulation.scenarios import race, simulate
from simulation.secrecy import eavesdropper, swapper
from simulation.world import Setup, running

TWINS = {"ranks": 2, "ranks_a_shard": 2, "shape": "apart", "slice_sizes": (2048,)}


def overheard(seed, **given):
    with eavesdropper(headers := set()):
        counts = simulate(seed, scenario=race, encrypted=True, **given).counts
    return counts + Counter(overheard=len(headers))


@pytest.mark.parametrize("given", [{}, TWINS | {"compressible": 0.5}])
def test_under_faults_no_link_shows_a_slice_or_repeats_a_nonce(given):
    counts = sum((overheard(seed, **given) for seed in range(8)), Counter())
    assert counts["faults"] and counts["stored"] and counts["overheard"]


def test_twins_that_compare_plain_checksums_are_caught():
    planted = patch.object(Keyring, "conceal", lambda _, checksums, tag: checksums)
    with planted, pytest.raises(Violation, match="only ciphertext"):
        overheard(0, **TWINS)


def reload_from_a_node_that_swaps_blocks():
    with running(Clock(0), Setup(ranks=1, encrypted=True)) as world, swapper():
        world.wait_healthy()
        [replica], keys = world.replicas, world.fresh_keys(2)

        def run(kind, op_id, keys):
            replica.ranks[0].submit(operation := world.history.new(replica, kind, op_id, keys))
            return operation, world.finish(operation)

        offload, _ = run(Kind.OFFLOAD, 1, keys)
        world.history.corrupted[Write(offload, 1)] = world.clock.now  # so it may miss
        return [run(Kind.RELOAD, 2 + n, [key])[1].ok for n, key in enumerate(keys)]


def test_a_node_cannot_give_one_block_for_another():
    assert reload_from_a_node_that_swaps_blocks() == [True, False]


def test_slices_that_are_not_bound_to_their_writes_are_caught():
    binding = Pools.binding

    def unbound(pools, ids, stamps):
        return binding(pools, bytes(len(ids)), [0] * len(stamps))

    with patch.object(Pools, "binding", unbound), pytest.raises(Violation, match="one write"):
        reload_from_a_node_that_swaps_blocks()
