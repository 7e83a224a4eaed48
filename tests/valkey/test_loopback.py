"""Loopback is no boundary between users, and Valkey lets all of them in if it has no password."""

from unittest.mock import MagicMock, Mock

import pytest

from kvpact import Catalog, ReplicaError
from kvpact.executor import courier
from kvpact.keys.keyring import parse_keyring
from kvpact.net.exposure import VARIABLE

pytestmark = pytest.mark.valkey
KEYS = "test:" + "1" * 64


@pytest.fixture
def start_untrusted(start, monkeypatch):
    def start_untrusted(**options):
        store = start(**options)
        monkeypatch.delenv(VARIABLE, raising=False)
        monkeypatch.delenv("KVPACT_SECRET", raising=False)
        return store

    return start_untrusted


def test_a_rank_with_no_secret_refuses_a_server_with_no_password(cluster, start_untrusted):
    """K1172."""
    with pytest.raises(ReplicaError, match="any user of this machine"):
        cluster.replica(1, store=start_untrusted().url)


@pytest.mark.parametrize("protection", ["password", "secret", "encryption_keys"])
def test_any_one_protection_is_enough(cluster, start_untrusted, stalls, protection):
    if protection == "password":
        options = {"store": start_untrusted(password="word").url.replace("//", "//:word@")}
    else:
        options = {"store": start_untrusted().url, protection: KEYS}
    stalls.ok(cluster.replica(1, **options).run, "offload", [b"a"], [0])


def test_a_router_needs_neither_a_secret_nor_keys(cluster, start_untrusted, stalls):
    """K1207."""
    replica = cluster.replica(1, store=(url := start_untrusted().url), encryption_keys=KEYS)
    with stalls.watch() as call:
        done = replica.run("offload", replica.run("match", [b"a"]).keys, [0])
        with Catalog(url, replica.ranks[0].identity) as catalog:
            found = catalog.peek([b"a"], timeout_s=30)
    call.expect(all(done.ok) and found.leading_hits == 1, (done, found))


def test_a_courier_opens_the_store_with_its_replicas_keys(monkeypatch):
    """K1207. Without them Valkey is refused, and the verdicts that are owed never arrive."""
    config, transfers = Mock(keyring=parse_keyring(KEYS), ranks=["a:1"]), Mock()
    monkeypatch.setattr(courier, "msgpack", Mock(decode=lambda *_, **__: config))
    for name in ("Slots", "Table", "Outcomes", "Recovery"):
        monkeypatch.setattr(courier, name, Mock())
    monkeypatch.setattr(courier, "Transfers", transfers)
    courier.Courier(Mock(loop=Mock(now=0)), MagicMock(), Mock())
    assert transfers.call_args.kwargs["key_ids"] == config.keyring.ids
