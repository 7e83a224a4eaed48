import signal

import pytest
from cluster import Cluster


def pytest_configure():
    # A shell's background job ignores Ctrl-C, and the commands that tests interrupt would too.
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture
def cluster():
    with Cluster() as cluster:
        yield cluster


def pytest_collection_modifyitems(items):
    for item in items:
        if "shared_etcd" in item.fixturenames or "store_on_three" in item.fixturenames:
            item.add_marker(pytest.mark.etcd)
