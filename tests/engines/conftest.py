from functools import partial

import pytest


@pytest.fixture
def store(cluster):
    return cluster.node()


@pytest.fixture
def start(cluster, store):
    """Starts a vLLM engine on the store."""
    from engines.vllm_rig import Engine  # which SGLang's environment cannot import

    return partial(Engine, cluster)
