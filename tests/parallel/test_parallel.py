"""The runner loses no test and no failure, and lends no core twice."""

import os
import random
import re
import subprocess
import sys
from pathlib import Path

import pytest

from parallel import costs
from parallel.cores import Queue

SAMPLE = """
import os, warnings, pytest

def test_passes(tmp_path):
    warnings.warn("a warning")

def test_fails():
    print("what it printed")
    assert 1 + 1 == 3

def test_dies():
    os._exit(0)

def test_follows_one_that_died():
    pass

@pytest.mark.xfail(strict=True)
def test_known_bug():
    assert False

def test_stalled():
    pytest.skip("stalled: for 1.2 s")

def test_skipped():
    pytest.skip("no drive")

@pytest.fixture
def broken_at_its_end():
    yield
    raise RuntimeError

def test_leaves_a_mess(broken_at_its_end):
    pass
"""


def run_pytest(folder, tests):
    (folder / "test_sample.py").write_text(tests)
    command = [sys.executable, "-m", "pytest", "-q", "-p", "parallel.plugin"]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1]), "TMPDIR": str(folder)}
    return subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)


def test_every_outcome_is_reported_once(tmp_path):
    done = run_pytest(tmp_path, SAMPLE)
    assert done.returncode == 1
    assert "2 failed, 3 passed, 2 skipped, 1 xfailed, 1 warning, 1 error" in done.stdout
    while_running = done.stdout.partition("= ERRORS =")[0]
    for said in ("::test_fails", "what it printed", "its process ended with status 0"):
        assert said in while_running
    assert "::test_fails\nBECAUSE assert (1 + 1) == 3\n" in while_running
    assert re.findall("STALLED (.*)", done.stdout) == ["test_sample.py::test_stalled: for 1.2 s"]


@pytest.mark.skipif(subprocess.call(["sh", "-c", "unshare -mn true 2>&-"]), reason="needs root")
def test_a_test_has_its_own_core_network_and_shared_memory(tmp_path):
    network, memory = os.stat("/proc/self/ns/net").st_ino, os.stat("/dev/shm").st_dev
    tests = f"""
import os, socket
def test_alone():
    assert len(os.sched_getaffinity(0)) == 1
    assert os.stat("/proc/self/ns/net").st_ino != {network}
    assert os.stat("/dev/shm").st_dev != {memory}
    with socket.create_server(("127.0.0.1", 0)) as server:
        socket.create_connection(server.getsockname()).close()
"""
    assert "1 passed" in (said := run_pytest(tmp_path, tests).stdout), said
    assert os.stat("/dev/shm").st_dev == memory


@pytest.fixture
def pids():
    """Of living processes."""
    processes = [subprocess.Popen(["cat"], stdin=subprocess.PIPE) for _ in range(4)]
    yield [process.pid for process in processes]
    for process in processes:
        process.communicate()


@pytest.mark.parametrize("seed", range(3))
def test_no_core_is_lent_twice_and_no_job_passes_a_longer_one(tmp_path, pids, seed):
    rng, held, waiting, served = random.Random(seed), {}, {}, 0
    queues = [Queue(tmp_path / "queue", range(6), pid) for pid in pids]
    for _ in range(500):
        if (queue := rng.choice(queues)) in held:
            queue.give_back(held.pop(queue))
            continue
        count, seconds = waiting.setdefault(queue, (rng.randrange(1, 9), rng.random()))
        if cores := queue.take(count, seconds):
            assert len(cores) == min(count, 6) and seconds == max(s for _, s in waiting.values())
            assert not any(set(cores) & set(others) for others in held.values())
            held[queue], served = cores, served + 1
            del waiting[queue]
    assert served > 30


def test_a_process_that_has_ended_holds_no_core_and_no_place(tmp_path):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        other = Queue(tmp_path / "queue", [0], process.pid)
        assert other.take(1, 9) == [0] and not other.take(1, 9)
    assert Queue(tmp_path / "queue", [0]).take(1, 1) == [0]


@pytest.mark.parametrize("known", [True, False])
def test_each_test_is_in_one_batch_whatever_the_table_knows(request, known):
    items = request.session.items
    batches = costs.batches_of(items, costs.read_table() if known else {})
    assert sorted(id(item) for batch in batches for item in batch.items) == sorted(map(id, items))


def test_the_table_lists_long_tests_and_gives_busy_ones_a_second_core():
    measured = [
        ("a.py::short[1]", False, 0.25, 0),
        ("a.py::short[2]", False, 0.75, 0),
        ("a.py::sleeps", True, 20, 1),
        ("a.py::busy[1]", True, 10, 9),
        ("a.py::busy[2]", True, 30, 25),
    ]
    assert costs.table_of(measured) == {
        "a.py": costs.Cost(0.5, 1),
        "a.py::sleeps": costs.Cost(20, 1),
        "a.py::busy": costs.Cost(30, 2),
    }
