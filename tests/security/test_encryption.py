"""Replicas that encrypt their slices, on real nodes."""

from random import Random
from urllib.request import urlopen

import pytest
from cluster import NAMESPACE, eventually, slice_of, together_and_apart
from disk.nodes import quiet_folder
from membership.blocks import stop
from proxy import Proxy
from retention.patience import PatientPrompt
from retention.prompts import replica_of, run

from kvpact import Catalog, Executor, HostPool, Reason, ReplicaError, Verdict
from kvpact.cli import main
from kvpact.keys.keyring import VARIABLE, parse_keyring

OLD, NEW = (f"prod:{digit * 64}" for digit in "12")
UNRELATED = f"other:{'3' * 64}"
SIZE = 4096


def stored(cluster, keys, ranks=1, size=SIZE, key=b"a", **options):
    replica = cluster.replica(ranks, 4, size, encryption_keys=keys, **options)
    replica.fill(0, "x")
    assert all(replica.run("offload", [key], [0]).ok)
    return replica


def reason(replica, key=b"a"):
    """None for a hit with the right bytes."""
    completion = replica.run("reload", [key], [1])
    assert replica.holds(1, "x") == completion.ok[0]
    replica.fill(1, "something else")
    return completion.reasons[0]


class Tap(Proxy):
    heard = b""

    def _send(self, source, sink, data):
        self.heard += data
        sink.sendall(data)


@pytest.mark.parametrize("size", [100, 3 << 20])
@together_and_apart
def test_links_and_nodes_have_only_ciphertext(cluster, tmp_path, size):
    tap = cluster.enter_context(Tap(cluster.node("16MiB", "--data-dir", tmp_path / "node").address))
    replica = stored(cluster, OLD, 2, size, store=tap.address)
    assert reason(replica) is None
    held = (tmp_path / "node/kvpact.blocks").read_bytes()
    for where in tap.heard, held:
        assert parse_keyring(OLD).first_id in where
        assert not any(slice_of("x", rank, size)[50:66] in where for rank in range(2))


def test_a_key_is_rotated_with_no_loss_of_hits(cluster):
    first = stored(cluster, OLD)
    knows_new = cluster.replica(1, 4, SIZE, encryption_keys=[OLD, NEW])
    writes_new = stored(cluster, [NEW, OLD], key=b"b", metrics=0)
    assert [reason(each, key) for each in (knows_new, writes_new) for key in (b"a", b"b")] == [
        None
    ] * 4
    assert reason(cluster.replica(1, 4, SIZE, encryption_keys=NEW), b"b") is None
    with urlopen(f"http://{writes_new.ranks[0].metrics_address}/metrics") as page:
        (line,) = [line for line in page if b'reason="old_key"' in line]
    assert line.startswith(b"kvpact_rank_outdated_slices_total") and line.endswith(b" 1.0\n")
    assert reason(first, b"b") is Reason.WRONG_KEY


@pytest.mark.parametrize(
    ("keys", "expected"),
    [(None, Reason.ABSENT), (UNRELATED, Reason.ABSENT), (NEW, Reason.WRONG_KEY)],
)
def test_a_reader_with_a_wrong_key_or_none_misses_and_destroys_nothing(cluster, keys, expected):
    writer, reader = stored(cluster, OLD, 2), cluster.replica(2, 4, SIZE, encryption_keys=keys)
    assert reason(reader) is reason(reader) is expected
    assert reason(writer) is None


def test_a_block_whose_key_was_removed_can_be_stored_again(cluster):
    """K861."""
    old, new = stored(cluster, OLD), stored(cluster, NEW)
    assert [reason(each) for each in (new, old, new, old)] == [None] * 4
    for each in (old, new):  # so neither makes the other write it again
        assert each.run("offload", [b"a"], [0], if_absent=True).verdicts == (Verdict.HIT,)
    assert (stats := cluster.nodes[0].stats()).blocks == 2 and stats.hidden_by_key


@pytest.mark.slow
def test_each_reader_finds_the_write_of_its_key_on_a_drive_and_in_a_copy(cluster):
    flags = "--disk", quiet_folder(cluster), "--disk-capacity", "16MiB"
    nodes, prompts = [cluster.node("8MiB", *flags), cluster.node("8MiB")], []
    for keys in (OLD, NEW):
        replica = replica_of(cluster, encryption_keys=keys)
        prompts.append(prompt := PatientPrompt(replica, 8, number=861))
        eventually(lambda p=prompt: all(p.offload(copies=2).ok), 30)
    assert prompts[0].stored.exact_keys != prompts[1].stored.exact_keys
    assert [prompt.hits() for prompt in prompts] == [8, 8]
    eventually(lambda: nodes[0].stats().disk_blocks == 16, 30)
    for node in reversed(nodes):
        stop(node)
    nodes[0].start()
    for prompt in prompts * 2:
        eventually(lambda p=prompt: all(run(p.replica, "reload", p.keys, range(8)).ok), 30)


@pytest.mark.parametrize("offset", [0, 8, 100], ids=["key id", "salt", "ciphertext"])
def test_a_nodes_damaged_copy_is_dropped_and_stored_again(cluster, tmp_path, offset):
    cluster.node("1MiB", "--data-dir", tmp_path / "node")
    replica = stored(cluster, OLD)
    with (tmp_path / "node/kvpact.blocks").open("r+b") as file:
        file.seek(file.read().index(parse_keyring(OLD).first_id) + offset)
        file.write(bytes(8))
    assert reason(replica) is Reason.CHECKSUM
    eventually(lambda: not cluster.nodes[0].stats().blocks)
    assert all(replica.run("offload", [b"a"], [0]).ok) and reason(replica) is None


@together_and_apart
def test_ranks_with_one_shard_still_compare_their_slices(cluster):
    replica = cluster.replica(2, 4, SIZE, encryption_keys=OLD, shard=0)
    replica.fill(1, "differs")
    for pool in replica.pools:
        pool[0][:] = slice_of("x", 0, SIZE)
    completion = replica.run("offload", [b"a", b"b"], [0, 1])
    assert list(completion.reasons) == [None, Reason.PEER_MISMATCH]
    assert list(replica.run("reload", [b"a", b"b"], [2, 3]).ok) == [True, False]
    assert all(pool[2] == pool[0] for pool in replica.pools)


@together_and_apart
def test_ranks_that_would_encrypt_with_different_keys_are_turned_away(cluster):
    replica = cluster.replica(2, 4, SIZE, encryption_keys=OLD)
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1, encryption_keys=[NEW, OLD])
    with pytest.raises(ReplicaError, match="first encryption key"):
        replica.ranks[1].wait_ready(20)


def test_a_router_finds_encrypted_chains_with_no_key(cluster, monkeypatch):
    cluster.node()
    with monkeypatch.context() as patch:
        patch.setenv(VARIABLE, OLD)
        replica, hashes = cluster.replica(1, 4, SIZE), [b"one", b"two"]
    assert all(replica.run("offload", replica.run("match", hashes).keys, [0, 1]).ok)
    assert cluster.nodes[0].stats().plain_bytes_in == 2 * (SIZE + 64)
    with Catalog(cluster.store, replica.ranks[0].identity) as catalog:
        assert catalog.peek(hashes).leading_hits == 2


@pytest.mark.parametrize(
    "text", [f"{NEW},{OLD}", f"\ufeff{NEW}\r\n{OLD}\r\n", f" {NEW} , {OLD},", [f"{NEW}\n", OLD]]
)
def test_keys_are_read_as_people_save_them(text):
    assert parse_keyring(text) == parse_keyring([NEW, OLD]) != parse_keyring([OLD, NEW])


@pytest.mark.parametrize(
    "keys", ["", OLD[:-1], OLD + "1", OLD[5:], f"{OLD},{UNRELATED}", ",".join([OLD] * 17)]
)
def test_bad_keys_are_refused_and_not_repeated(keys, monkeypatch):
    monkeypatch.setenv(VARIABLE, keys)
    with pytest.raises(ValueError, match="encryption key") as raised:
        Executor(HostPool(1, 64), store="127.0.0.1:1", rank=0, namespace=NAMESPACE, generation="g")
    assert "1111" not in str(raised.value)


def test_any_text_is_keys_or_is_refused():
    rng, accepted = Random(0), 0
    for _ in range(3000):
        text = list(f"{OLD},{NEW}")
        for _ in range(rng.randint(1, 3)):
            at = rng.randrange(len(text))
            text[at : at + rng.randrange(2)] = rng.choice(["", *"aF0:, \n\0é\u0661\ud800"])
        try:
            keyring = parse_keyring("".join(text))
        except ValueError as error:
            assert "1111" not in str(error) and "2222" not in str(error)
        else:
            accepted += 1
            assert len(keyring.packed) == 80 and "\\x11" not in repr(keyring)
    assert 0 < accepted < 3000


def test_the_command_makes_keys_that_can_follow_each_other(capsys):
    def new_key(*options):
        assert main(["key", *options]) == 0
        return capsys.readouterr().out

    name = parse_keyring(first := new_key()).name
    assert parse_keyring(new_key()).name != name
    assert parse_keyring(new_key("--name", name) + first).first_id != parse_keyring(first).first_id
    assert main(["key", "--name", "a b"]) == 2


def test_a_node_cannot_give_one_rank_the_slice_of_another(cluster, tmp_path):
    cluster.node("1MiB", "--data-dir", tmp_path / "node")
    replica = stored(cluster, OLD, 2)
    with (tmp_path / "node/kvpact.blocks").open("r+b") as file:
        file.seek(start := file.read().index(parse_keyring(OLD).first_id))
        first, second = file.read(SIZE + 64), file.read(SIZE + 64)
        file.seek(start)
        file.write(second + first)
    assert reason(replica) is Reason.CHECKSUM
