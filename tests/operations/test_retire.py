"""The identities that a store holds, and the checks before a generation is retired."""

import io
import json

import pytest
from raw import RawClient

from kvpact import Namespace
from kvpact.cli import main, retire
from kvpact.keys.identity import digest
from kvpact.protocol.messages import MAX_DESCRIPTION_CHARACTERS, Identify
from kvpact.protocol.queries import MAX_LISTED_IDENTITIES, AskStats, NodeStats

KEYS = [b"%d" % number for number in range(16)]


@pytest.fixture
def replica(cluster):
    cluster.node(), cluster.node()
    replica = cluster.replica(ranks=1)
    assert all(replica.run("offload", KEYS, range(16)).ok)
    return replica


def identities(store, capsys):
    assert main(["status", "--identities", "--json", "--store", store]) == 0
    return json.loads(capsys.readouterr().out)["identities"]


def test_status_shows_why_two_replicas_share_no_blocks(cluster, replica, capsys):
    other = cluster.replica(ranks=1, namespace=Namespace("test-model\x1b[2J", "float16"))
    assert all(other.run("offload", KEYS[:5], range(5)).ok)
    first, second = identities(cluster.store, capsys)
    assert (first["blocks"], second["blocks"]) == (16, 5)
    assert "dtype 'bfloat16'" in first["description"] and "'float16'" in second["description"]
    cluster.nodes[1].kill()
    assert main(["status", "--identities", "--store", cluster.store]) == 1
    table, errors = capsys.readouterr()
    assert first["id"] in table and "generation 'g1'" in table and "\x1b" not in table
    assert cluster.nodes[1].address in errors


def test_status_names_what_differs_from_the_most_similar_identity(cluster, replica, capsys):
    for blocks, options in [
        (7, {"generation": "g2", "slice_bytes": 8192}),
        (3, {"generation": "g3", "slice_bytes": 8192}),
    ]:
        assert all(cluster.replica(1, **options).run("offload", KEYS[:blocks], range(blocks)).ok)
    assert main(["status", "--identities", "--json", "--store", cluster.store]) == 0
    listing = json.loads(capsys.readouterr().out)
    first, second, third = (identity["id"] for identity in listing["identities"])
    assert [(d["id"], d["other_id"], list(d["parts"])) for d in listing["differences"]] == [
        (second, first, ["generation", "slices"]),
        (third, second, ["generation"]),
    ]
    assert main(["status", "--identities", "--store", cluster.store]) == 0
    assert f"with {second}:\n  generation: 'g3', against 'g2'" in capsys.readouterr().out


def test_status_lists_more_identities_than_one_answer_holds(cluster, capsys):
    count = MAX_LISTED_IDENTITIES + 3
    with RawClient(cluster.node().address) as client:
        for name in map(digest, range(count)):
            client.send(Identify(name, name, "\U0001f999" * MAX_DESCRIPTION_CHARACTERS))
            client.store(name, bytes(5), generation=name)
        client.send(AskStats(1))
        client.receive(NodeStats)  # so it has the last verdict
    assert sum(found["blocks"] for found in identities(cluster.store, capsys)) == count


def test_a_mistyped_name_is_refused(cluster, replica, capsys):
    assert main(["retire", "gl", "--store", cluster.store]) == 2
    assert "knows no generation 'gl'" in capsys.readouterr().err
    assert all(cluster.replica(ranks=1, generation="gl").run("offload", KEYS, range(16)).ok)


@pytest.mark.parametrize(
    ("typed", "retired"), [(None, False), ("", False), ("n\n", False), ("Y\n", True)]
)
def test_a_generation_in_use_is_retired_only_on_a_yes(
    cluster, replica, typed, retired, capsys, monkeypatch
):
    stdin = io.StringIO(typed if typed is not None else "y\n")
    stdin.isatty = lambda: typed is not None
    monkeypatch.setattr("sys.stdin", stdin)
    assert main(["retire", "g1", "--store", cluster.store]) == (0 if retired else 2)
    assert "seems to be in use" in capsys.readouterr().err
    assert any(replica.run("lookup", KEYS).ok) != retired


def test_a_part_of_the_list_confirms_no_retirement(cluster, replica, capsys):
    assert main(["retire", "g1", "--force", "--store", cluster.nodes[0].address]) == 1
    assert "give --store exactly as they have it" in capsys.readouterr().err
    assert main(["retire", "g1", "--force", "--store", cluster.store]) == 0
    assert not any(replica.run("lookup", KEYS).ok)


def test_an_idle_replica_counts_as_a_user_until_it_has_gone(cluster, replica, capsys, monkeypatch):
    monkeypatch.setattr(retire, "IN_USE_S", 0)
    assert main(["retire", "g1", "--store", cluster.store]) == 2
    assert "running replicas" in capsys.readouterr().err
    replica.close()
    assert main(["retire", "g1", "--store", cluster.store]) == 0
    assert not any(node.stats().blocks for node in cluster.nodes)


@pytest.mark.parametrize("late", [False, True])
def test_a_rank_that_has_left_a_retired_generation_is_not_told_that_its_new_one_is(cluster, late):
    replica = cluster.replica(2, peer_timeout_s=60)
    behind, ahead = replica.ranks
    assert main(["retire", "g1", "--store", cluster.store, "--force"]) == 0
    ahead.switch_generation("g2")
    of_g2 = {"if_absent": True, "generation": "g2"}
    first = None if late else ahead.offload(1, [b"key"], [0], **of_g2)
    assert behind.offload(1, [b"key"], [0], if_absent=True).result(20).reasons == ("retired",)
    done = (first or ahead.offload(1, [b"key"], [0], **of_g2)).result(20)
    assert done.reasons == ("peer_mismatch",)
    assert behind.stats().generation_retired and not ahead.stats().generation_retired
