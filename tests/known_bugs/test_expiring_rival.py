"""An open bug of `expire_s` on Valkey."""

import time

import pytest
from cluster import agreed

from kvpact import Reason
from tests.valkey.conftest import binary, start, version  # noqa: F401

# ruff: noqa: F811
pytestmark = [pytest.mark.valkey, pytest.mark.slow]
LIFE_S, TRIES = 0.3, 30  # a try shows nothing if the machine stalls in it


@pytest.mark.xfail(reason="K1046", strict=True, raises=pytest.fail.Exception)
def test_an_offload_succeeds_though_the_write_that_it_finds_expires_meanwhile(cluster, start):
    """One rank finds the write, and the other calls once it has expired, but in time."""
    replica = cluster.replica(2, store=start().url, machines=2)
    early, late = replica.ranks
    for number in range(TRIES):
        keys = replica.run("match", [b"%d" % number]).keys
        replica.run("offload", keys, [0], expire_s=LIFE_S)
        op_id = next(replica.ids)
        calls = [early.offload(op_id, keys, [0], expire_s=600)]
        time.sleep(LIFE_S + 0.05)
        calls.append(late.offload(op_id, keys, [0], expire_s=600))
        if Reason.INCOMPLETE_WRITE in agreed(calls).reasons:
            pytest.fail(f"try {number} fails with no fault")
