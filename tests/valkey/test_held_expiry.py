"""An offload that waits for its verdict does not lengthen the life of what it has written."""

import pytest

from kvpact.backends.valkey.keys import key_in_slot, write_key
from kvpact.protocol import codes
from tests.valkey.steps import step

pytestmark = pytest.mark.valkey


@pytest.mark.parametrize("life_s", [30, 3000])
def test_a_hold_leaves_a_complete_write_its_time(start, life_s):
    (server,), key = start(), key_in_slot(0, b"block")
    server.connect()
    server.ask("HSET", write_key(key, 1), "slice", 1)
    assert step(server, "put", key, 1, "g", 1, "", "", 1000 * life_s)[0] == codes.STORED
    before = server.ask("PEXPIRETIME", write_key(key, 1))
    assert step(server, "hold", key, 1)[0] == codes.STAGED
    assert server.ask("PEXPIRETIME", write_key(key, 1)) == before
