"""Ranks and nodes work, and keep their blocks clean, whatever state their starter hands down."""

import os
import signal
import stat
import subprocess
import sys
import textwrap
from pathlib import Path

import psutil
import pytest
from cluster import eventually

NODE = [sys.executable, "-m", "kvpact", "store", "--capacity", "1MiB"]
# A rank's program is this, and then a test's own lines.
RANK = """
import ctypes, os, resource, signal, socket, sys, time, traceback
from kvpact import *
store, report = sys.argv[1:]
sys.excepthook = lambda *error: open(report, "w").writelines(traceback.format_exception(*error))

def open_rank(pool=None, **options):
    pool = pool or HostPool(2, 4096)
    executor = Executor(pool, store=store, rank=0, generation="g", exchange=lambda own: [own],
                        namespace=Namespace("m", "int8"), **options)
    executor.wait_ready(20)
    return pool, executor

def round_trip(pool, executor):
    pool[0][:] = block = os.urandom(4096)
    for stream in (1, 2):
        ctypes.CDLL(None).write(stream, b"a library warns\\n", 16)
    assert executor.offload(None, [block[:16]], [0], if_absent=True).result(20).ok == (True,)
    assert executor.reload(None, [block[:16]], [1]).result(20).ok == (True,)
    assert bytes(pool[1]) == block, bytes(pool[1][:24])

def replace(executor, kill):
    pid, until = executor.stats().executor_pid, time.monotonic() + 20
    kill(pid)
    while executor.stats().executor_pid == pid or not executor.stats().ready:
        assert time.monotonic() < until, executor.stats().obstacle
        time.sleep(0.02)
    return executor.stats().executor_pid

def alone(pid):
    os.kill(pid, signal.SIGKILL)

def with_its_keeper(pid):
    os.killpg(os.getpgid(pid), signal.SIGKILL)

def status(pid, name):
    return next(line for line in open(f"/proc/{pid}/status") if line.startswith(name)).split()[1]
"""
LIFE = """
pool, executor = open_rank()
round_trip(pool, executor)
keeper = os.getpgid(executor.stats().executor_pid)
assert os.getpgid(replace(executor, alone)) == keeper
round_trip(pool, executor)
replace(executor, with_its_keeper)
round_trip(pool, executor)
executor.close()
"""


@pytest.fixture
def run_rank(cluster, tmp_path):
    def run(*parts, shell=""):
        program = RANK + "\n".join(map(textwrap.dedent, parts))
        report = tmp_path / "report"
        command = [sys.executable, "-c", program, cluster.node().address, report]
        done = subprocess.run(["sh", "-c", f'exec "$@" {shell}', "sh", *command], timeout=100)
        assert done.returncode == 0, report.exists() and report.read_text()

    return run


@pytest.mark.parametrize("closed", ["<&-", ">&-", "2>&-", "<&- >&- 2>&-"])
def test_a_rank_that_starts_with_a_standard_stream_closed(run_rank, closed):
    run_rank(LIFE, shell=closed)


HOSTS = {
    "ignores SIGCHLD": "signal.signal(signal.SIGCHLD, signal.SIG_IGN)",
    "blocks every signal": "signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())",
    "dies of SIGPIPE": "signal.signal(signal.SIGPIPE, signal.SIG_DFL)",
    "has a timeout for all sockets": "socket.setdefaulttimeout(0.001)",
    "has a small stack": "resource.setrlimit(resource.RLIMIT_STACK, (512 << 10, 512 << 10))",
    "has no folder": "os.mkdir(gone := report + '.d'); os.chdir(gone); os.rmdir(gone)\n"
    "sys.path.append('lib')",
    "has its own file as stderr": "os.close(2); own = open(report + '.log', 'w')",
    "has many descriptors": "most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]\n"
    "resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 4096), most))\n"
    "held = [os.dup(1) for _ in range(min(most // 2, 1100))]",
}


@pytest.mark.parametrize("host", HOSTS)
def test_a_rank_in_a_host_that(run_rank, host):
    run_rank(HOSTS[host], LIFE)


def test_streams_that_the_host_closes_at_any_step_stay_out_of_kvpacts_files(run_rank):
    run_rank("""
        def close_all():
            os.closerange(0, 3)
        os.ftruncate(own := ctypes.CDLL(None).memfd_create(b"engine", 0), 8192)
        close_all()
        pool = HostPool.wrap(own, 2, [Span(0, 4096, 4096)])
        close_all()
        pool, executor = open_rank(pool)
        round_trip(pool, executor)
        close_all()
        replace(executor, with_its_keeper)
        round_trip(pool, executor)
        assert {os.readlink(f"/proc/self/fd/{fd}") for fd in range(3)} == {os.devnull}
    """)


@pytest.mark.parametrize("stream", [1, 2])
def test_an_engines_file_that_has_become_a_standard_stream_is_refused(run_rank, stream):
    run_rank(f"""
        os.close({stream})
        os.ftruncate(own := ctypes.CDLL(None).memfd_create(b"engine", 0), 8192)
        try:
            HostPool.wrap(own, 2, [Span(0, 4096, 4096)])
        except ValueError as error:
            assert "this process's standard" in str(error)
        else:
            raise AssertionError("it was taken")
    """)


@pytest.mark.parametrize("slots", [2, 1024], ids=["channel", "pool"])
def test_a_limit_on_the_size_of_files_is_named(run_rank, slots):
    run_rank(f"""
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_FSIZE, (16384, 16384))
        try:
            open_rank(HostPool({slots}, 4096))
        except OSError as error:
            assert "ulimit -f" in str(error), error
        else:
            raise AssertionError("it was opened")
    """)


def test_an_executor_has_its_own_mask_umask_and_limit_on_descriptors(run_rank):
    run_rank("""
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, most))
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        os.umask(0o777)
        pool, executor = open_rank()
        pid = executor.stats().executor_pid
        assert resource.prlimit(pid, resource.RLIMIT_NOFILE) == (most, most)
        assert status(pid, "Umask") == "0077" and int(status(pid, "SigBlk"), 16) == 0
    """)


def test_a_successor_starts_where_the_first_executor_did(run_rank):
    run_rank("""
        os.chdir(home := os.path.dirname(report))
        os.environ["KVPACT_REPLICA"] = "first"
        pool, executor = open_rank(metrics=0)
        os.chdir("/")
        os.environ["KVPACT_REPLICA"] = "later"
        sys.path.clear()
        assert os.readlink(f"/proc/{replace(executor, with_its_keeper)}/cwd") == home
        host, port = executor.metrics_address.split(":")
        link = socket.create_connection((host.encode(), int(port)))
        link.sendall(b"GET /metrics HTTP/1.0\\r\\n\\r\\n")
        assert b'replica="first"' in link.makefile("rb").read()
    """)


@pytest.mark.parametrize("name", ["SIGUSR1", "SIGUSR2"])
def test_a_jobs_warning_signal_leaves_a_rank_its_executor(cluster, name):
    replica = cluster.replica(ranks=1)
    pid = replica.ranks[0].stats().executor_pid
    os.killpg(os.getpgid(pid), getattr(signal, name))
    assert replica.run("offload", [b"key"], [0]).ok == (True,)
    assert replica.ranks[0].stats().executor_pid == pid


def start_node(cluster, *flags, prepare):
    address = cluster.address()
    command = [*NODE, "--listen", address, *flags]
    node = cluster.enter_context(subprocess.Popen(command, preexec_fn=prepare))
    cluster.callback(node.kill)
    eventually(lambda: psutil.Process(node.pid).net_connections())
    replica = cluster.replica(ranks=1, store=address)
    replica.fill(0, "block")
    assert replica.run("offload", [b"key"], [0]).ok == (True,)
    assert replica.run("reload", [b"key"], [1]).ok == (True,) and replica.holds(1, "block")
    return node


def test_a_node_keeps_its_files_and_sockets_off_closed_standard_streams(cluster, tmp_path):
    node = start_node(cluster, "--data-dir", tmp_path, prepare=lambda: os.closerange(0, 3))
    assert {os.readlink(f"/proc/{node.pid}/fd/{fd}") for fd in range(3)} == {os.devnull}


def test_a_node_that_inherits_blocked_signals_can_be_stopped(cluster):
    def block():
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())

    node = start_node(cluster, prepare=block)
    node.terminate()
    assert node.wait(15) == 0


@pytest.mark.parametrize("umask", [0, 0o777])
def test_a_nodes_files_are_for_its_own_user_whatever_the_umask(cluster, tmp_path, umask):
    top = tmp_path / "made"
    start_node(cluster, "--data-dir", top / "data", prepare=lambda: os.umask(umask))
    modes = {(path.is_dir(), stat.S_IMODE(path.stat().st_mode)) for path in Path(top).rglob("*")}
    assert modes | {(True, stat.S_IMODE(top.stat().st_mode))} == {(True, 0o700), (False, 0o600)}


def test_a_closed_executor_leaves_no_finalizer_that_could_swallow_the_hosts_exit(run_rank):
    """vLLM stops a worker by a signal whose handler raises. Finalizers ignore what is raised."""
    run_rank("""
        import gc
        pool, executor = open_rank()
        executor.close()
        gc.collect()
        held, ran = [executor], []
        del executor
        sys.setprofile(lambda frame, event, _: event == "call" and ran.append(frame.f_code))
        held.clear()
        gc.collect()
        sys.setprofile(None)
        assert not [code.co_qualname for code in ran if code.co_name == "__del__"], ran
    """)
