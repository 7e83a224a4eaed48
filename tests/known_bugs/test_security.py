"""Open bugs of the links' security. The README describes each."""

import pytest
from cluster import slice_of
from proxy import Proxy
from xxhash import xxh3_64_intdigest

SIZE = 256


class Forger(Proxy):
    """Turns one slice into zeros, and mends the sum that comes before it."""

    wanted = None

    def _send(self, source, sink, data):
        if self.wanted and (at := data.find(self.wanted)) > 0:
            old_sum = int.from_bytes(data[at - 8 : at], "little")
            new_sum = old_sum ^ xxh3_64_intdigest(self.wanted) ^ xxh3_64_intdigest(bytes(SIZE))
            data = data[: at - 8] + new_sum.to_bytes(8, "little") + bytes(SIZE) + data[at + SIZE :]
        sink.sendall(data)


@pytest.mark.xfail(reason="K26", strict=True, raises=pytest.fail.Exception)
def test_a_proxy_without_the_secret_cannot_forge_a_slice(cluster):
    proxy = cluster.enter_context(Forger(""))
    environment = {"KVPACT_SECRET": "secret", "KVPACT_ALIASES": proxy.address}
    proxy.target = cluster.node("1MiB", env=environment).address
    replica = cluster.replica(1, 2, SIZE, store=proxy.address, secret="secret")
    replica.fill(0, "x")
    assert all(replica.run("offload", [b"a"], [0]).ok)
    proxy.wanted = slice_of("x", 0, SIZE)
    if any(replica.run("reload", [b"a"], [1]).ok) and not replica.holds(1, "x"):
        pytest.fail("a hit with other bytes")
