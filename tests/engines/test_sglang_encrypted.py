"""The SGLang backend with encryption keys in its environment."""

from engines.sglang_rig import Replica

from kvpact.keys.keyring import VARIABLE, parse_keyring


def test_pages_are_stored_encrypted_and_reloaded(cluster, tmp_path, monkeypatch):
    node = cluster.node("16MiB", "--data-dir", tmp_path)
    monkeypatch.setenv(VARIABLE, key := "test:" + "1" * 64)
    with Replica(node.address, ranks=2) as replica:
        assert replica.backup([1], 20, "a") == [[20]] * 2
        assert replica.prefetch(1, 20, "a") == [["a"] * 20] * 2
    assert (tmp_path / "kvpact.blocks").read_bytes().count(parse_keyring(key).first_id) == 2 * 20
