import pytest
from sharded import SharedShards

pytestmark = pytest.mark.valkey


@pytest.fixture
def store(start):
    return start().url


class TestOnValkey(SharedShards):
    pass
