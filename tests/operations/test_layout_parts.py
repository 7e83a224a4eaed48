"""The settings behind a layout, from a replica to `kvpact status --identities`."""

import itertools
import random
import zlib

import pytest
from cluster import eventually

from kvpact import Namespace
from kvpact.cli import main
from kvpact.keys.layout_parts import MAX_PACKED_BYTES, pack, unpack

COMMON = {f"model.option_{number}": str(number) for number in range(800)}


def use(cluster, blocks, layout, parts):
    replica = cluster.replica(2, namespace=Namespace("m", "bfloat16", "", layout, parts))
    offload(replica, blocks)
    return replica


def offload(replica, blocks):
    assert all(replica.run("offload", [b"%d" % n for n in range(blocks)], range(blocks)).ok)


def differences(cluster, capsys):
    assert main(["status", "--identities", "--store", cluster.store]) == 0
    return [line[2:] for line in capsys.readouterr().out.splitlines() if line.startswith("  ")]


def test_status_names_the_settings_that_differ_also_after_a_nodes_restart(cluster, capsys):
    node = cluster.node()
    first = use(cluster, 5, "a", COMMON | {"block": "16"})
    second = use(cluster, 3, "b", COMMON | {"block": "32", "fast": "True"})
    named = ["setting block: 32, against 16", "setting fast: True, against unset"]
    assert differences(cluster, capsys) == named
    node.kill()
    node.start()
    # A node that is back gets only a part of the blocks at first, so each is offloaded alone.
    new_keys = (b"new %d" % number for number in itertools.count())
    for replica in [first] * 5 + [second] * 3:
        eventually(lambda r=replica: all(r.run("offload", [next(new_keys)], [0]).ok))
    assert differences(cluster, capsys) == named


def test_the_parts_are_no_part_of_the_identity(cluster):
    use(cluster, 1, "a", {"zone": "east"})
    other = cluster.replica(2, namespace=Namespace("m", "bfloat16", "", "a", {"zone": "west"}))
    assert all(other.run("lookup", [b"0"]).ok)


@pytest.mark.parametrize("parts", [{}, COMMON], ids=["unknown", "equal"])
def test_the_layouts_are_shown_if_their_parts_explain_nothing(cluster, capsys, parts):
    use(cluster, 2, "a", COMMON), use(cluster, 1, "b", parts)
    assert differences(cluster, capsys) == ["layout: 'b', against 'a'"]


def test_a_long_list_of_differences_is_cut_short(cluster, capsys):
    use(cluster, 2, "a", COMMON), use(cluster, 1, "b", {"other": "1"})
    assert differences(cluster, capsys)[20:] == ["and 781 more, which --json lists"]


@pytest.mark.parametrize("seed", range(4))
def test_too_many_parts_fold_into_groups_that_still_show_a_difference(seed):
    rng = random.Random(seed)
    shape = rng.choice(["labels.{}", "labels.{}.name", "labels.{}.a.b"])
    labels = {shape.format(n): rng.randbytes(8).hex() for n in range(rng.randrange(5000, 9000))}
    parts = labels | {"cache.block": "16", "cache.dtype": "auto", "model.layers": "32"}
    packed = pack(parts), pack(parts | {shape.format(77): "another"})
    assert max(map(len, packed)) <= MAX_PACKED_BYTES
    own, other = map(unpack, packed)
    assert [name for name in own if own[name] != other[name]] == ["labels"]
    assert own["cache.block"] == "16"


def test_one_huge_part_is_folded():
    assert 0 < len(pack({"a.b": random.Random(0).randbytes(1 << 20).hex()})) < 100


@pytest.mark.parametrize("packed", [b"", b"junk", zlib.compress(b"\x01"), pack(COMMON)[:-50]])
def test_damaged_parts_count_as_none(packed):
    assert unpack(packed) == {}


def test_parts_are_text():
    with pytest.raises(TypeError, match="layout_parts must map str to str"):
        Namespace("m", "bfloat16", layout_parts={"block": 16})
