"""The numbers that ranks give as `shard` are part of their blocks' identity."""

from itertools import product

from client.test_shards import sharded

from kvpact.executor.operations.layout import ShardLayout
from kvpact.keys.identity import digest


def scope(shards):
    return ShardLayout([0], shards, [64] * len(shards)).shape.scope(("model",), b"weights", "store")


def test_no_two_numberings_have_one_identity():
    numberings = [list(n) for ranks in (1, 2, 3) for n in product(range(4), repeat=ranks)]
    assert len(set(map(scope, numberings))) == len(numberings)


def test_numberings_without_gaps_keep_their_released_identity():
    released = digest("blocks", "model", b"weights", "store", 64, 64)
    assert scope([0, 1]) == released
    assert scope([0, 0, 1, 1]) == digest("shards", released, 0, 0, 1, 1)


def test_one_pipeline_stage_is_not_served_the_slices_of_another(cluster):
    assert sharded(cluster, 64, (0, 1)).run("offload", [b"a"], [0]).ok == (True,)
    assert sharded(cluster, 64, (2, 3)).run("reload", [b"a"], [0]).ok == (False,)
    assert sharded(cluster, 64, (0, 1)).run("reload", [b"a"], [0]).ok == (True,)
