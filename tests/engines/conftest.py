from functools import partial

import pytest
from engines.exact_reloads import only_exact_reloads

from kvpact.cli import main


@pytest.fixture(autouse=True)
def exact_reloads():
    with only_exact_reloads():
        yield


@pytest.fixture
def store(cluster):
    return cluster.node()


@pytest.fixture
def start(cluster, store):
    """Starts a vLLM engine on the store."""
    from engines.vllm_rig import Engine  # which SGLang's environment cannot import

    return partial(Engine, cluster)


@pytest.fixture
def erase(store):
    def erase(tenant):
        assert main(["erase", tenant, "--store", store.address, "--yes"]) == 0

    return erase
