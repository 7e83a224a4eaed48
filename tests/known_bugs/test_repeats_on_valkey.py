"""An open bug of offloads that repeat a key, with Valkey as the store. See the README."""

import pytest

from kvpact import Reason
from tests.valkey.conftest import binary, start, version  # noqa: F401

# ruff: noqa: F811
pytestmark = [pytest.mark.valkey, pytest.mark.slow]


@pytest.mark.xfail(reason="K931", strict=True, raises=pytest.fail.Exception)
def test_one_offload_stores_a_key_up_to_64_times(cluster, start):
    replica = cluster.replica(1, 128, 64, store=start().url)
    done = replica.run("offload", [b"k"] * 128, range(128), if_absent=True)
    if set(done.reasons[64:]) != {Reason.STORE_FULL}:
        pytest.fail(f"{sum(done.ok)} repeats were taken, and thousands stall the server")
