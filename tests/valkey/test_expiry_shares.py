"""K513: no tenant can take all the room for earlier expiries."""

import pytest
from retention.prompts import Prompt, replica_of

from kvpact import Reason
from kvpact.backends.valkey.library import LIBRARY

pytestmark = pytest.mark.valkey


def test_a_tenant_that_has_its_share_of_the_log_stops_no_other(cluster, start):
    (server,) = store = start()
    server.connect()
    server.ask("FUNCTION", "LOAD", "REPLACE", LIBRARY.replace(b"262144", b"20"))
    replica = replica_of(cluster, store=store.url, machines=1)
    *taken, refused, other = [Prompt(replica, 1, tenant=name) for name in "a" * 11 + "b"]
    assert all(all(prompt.offload(expire_s=0).ok) for prompt in taken)
    assert set(refused.offload(expire_s=0).reasons) == {Reason.STORE_FULL} and refused.hits()
    for prompt in (other, *[Prompt(replica, 1) for _ in range(8)]):
        assert all(prompt.offload(expire_s=0).ok) and not prompt.hits()
