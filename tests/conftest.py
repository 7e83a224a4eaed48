import itertools
import os
import signal
import subprocess
from unittest.mock import patch

import pytest
from cluster import Cluster
from parallel.stalls import Stalls

from kvpact.client import process
from kvpact.harness.cluster.drive import why_no_drives
from kvpact.lifetime import STORE_OWNER

_numbers = itertools.count()


def pytest_configure():
    # A shell's background job ignores Ctrl-C, and the commands that tests interrupt would too.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    os.environ[STORE_OWNER] = str(os.getpid())
    # Downloaded models outlast the cache folders of single tests.
    cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    os.environ.setdefault("HF_HOME", f"{cache}/huggingface")


@pytest.fixture(autouse=True)
def own_cache_folder(tmp_path_factory):
    """Ranks keep notes by their store's addresses, and a later test may be given the same ports."""
    folder = tmp_path_factory.getbasetemp() / f"cache-{next(_numbers)}"
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("XDG_CACHE_HOME", str(folder))
        yield folder


@pytest.fixture(autouse=True)
def couriers():
    """Those that the test's executors start. They would go on calling its nodes for minutes."""
    started, start = [], process.start_courier

    def start_and_note(*arguments):
        started.append(start(*arguments))
        return started[-1]

    with patch.object(process, "start_courier", start_and_note):
        yield started
    for courier in started:
        courier.kill()


@pytest.fixture(autouse=True)
def rank_layout():
    """Of tests without a mark from cluster.py. The variable tries them all the other way."""
    return os.environ.get("KVPACT_TEST_LAYOUT", "apart")


@pytest.fixture
def cluster(rank_layout):
    with Cluster() as cluster:
        cluster.together = rank_layout == "together"
        yield cluster


@pytest.fixture
def stalls():
    """For a call that may fail only if the machine stood still. See docs/testing.md."""
    with Stalls() as stalls:
        yield stalls


@pytest.fixture
def own_network():
    probe = "unshare -rn tc qdisc add dev lo root tbf rate 1mbit burst 9k limit 9k"
    if subprocess.run(probe, shell=True, capture_output=True).returncode:
        pytest.skip("a private network namespace with tc is not available")


@pytest.fixture
def own_drives():
    if reason := why_no_drives():
        pytest.skip(f"a drive cannot be staged here: {reason}")


def pytest_collection_modifyitems(items):
    for item in items:
        if "shared_etcd" in item.fixturenames or "store_on_three" in item.fixturenames:
            item.add_marker(pytest.mark.etcd)
