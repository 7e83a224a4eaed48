"""Machines that lack something: the executor works there, or `wait_ready` says why not."""

import ctypes
import errno
import platform
import signal
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import eventually
from secret_memory import reopen_over_secret_memory

from kvpact import ReplicaError
from kvpact.memory import kernel_sends_from

CALLS = {
    "x86_64": {"pidfd_open": 434, "sendfile": 40, "epoll_create1": 291},
    "aarch64": {"pidfd_open": 434, "sendfile": 71, "epoll_create1": 20},
}
DENY, KILL = 0x50000, 0x80000000
RANK = """
import ctypes, os, sys, time
from kvpact import *
executor = Executor(HostPool(1, 1 << 20), store=sys.argv[1], rank=0, generation="g",
                    exchange=lambda own: [own], namespace=Namespace("m", "int8"))
executor.wait_ready(10)
assert executor.offload(1, [b"a"], [0], if_absent=True).result().ok == (True,)
assert executor.reload(1, [b"a"], [0]).result().ok == (True,)
"""


def sandbox(call, action):
    """For `preexec_fn`: a seccomp filter on one system call, as container runtimes set."""
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, CALLS[platform.machine()][call])]
    steps += [(0x06, 0, 0, action), (0x06, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl, long = ctypes.CDLL(None).prctl, ctypes.c_long

    def enter():
        assert prctl(38, long(1), long(0), long(0), long(0)) == 0  # no new privileges
        assert prctl(22, long(2), struct.pack("HP", len(steps), ctypes.addressof(code))) == 0

    return enter


@pytest.mark.parametrize(
    ("call", "action"),
    [("pidfd_open", DENY | errno.ENOSYS), ("pidfd_open", KILL), ("sendfile", DENY | errno.EPERM)],
)
def test_a_node_and_a_rank_work_in_a_sandbox(call, action):
    store = ["-m", "kvpact", "store", "--listen", "127.0.0.1:0", "--capacity", "16MiB"]
    options = {"preexec_fn": sandbox(call, action), "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, *store, "--exit-with-parent"], **options) as node:
        try:
            address = node.stdout.readline().split()[-1]
            subprocess.run([sys.executable, "-c", RANK, address], check=True, **options)
        finally:
            node.kill()


@pytest.mark.parametrize("fork", ["os.fork()", "ctypes.PyDLL(None).fork()"])
def test_the_executor_ends_with_its_rank_though_a_forked_child_lives(cluster, fork):
    program = f"{RANK}if {fork}: print(executor.stats().executor_pid, flush=True)\nos.read(0, 1)"
    command = [sys.executable, "-c", program + "\nos._exit(0)", cluster.node().address]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as rank:
        pid = int(rank.stdout.readline())
        rank.kill()
        eventually(lambda: not Path(f"/proc/{pid}").exists())


def use_python(monkeypatch, folder, code):
    """Has executors started by a program that runs `code`, and then the real Python."""
    program = folder / "python"
    start = "os.execv(sys.executable, [sys.executable, *sys.argv[1:]])"
    program.write_text(f"#!{sys.executable}\nimport os, sys\n{code}\n{start}")
    program.chmod(0o755)
    monkeypatch.setattr(sys, "executable", str(program))


def in_sandbox(action):
    path = f"sys.path += {[str(Path(__file__).parent), str(Path(__file__).parents[1])]}"
    return f"{path}\nfrom test_machines import sandbox\nsandbox('epoll_create1', {action})()"


@pytest.mark.parametrize(
    ("code", "cause"),
    [
        (in_sandbox(DENY | errno.EMFILE), "OSError.*Too many open files"),
        (in_sandbox(KILL), signal.strsignal(signal.SIGSYS)),
        ("del os.environ['PYTHONPATH']", "No module named"),
        ("sys.exit('unknown option -S')", "status 1; see stderr"),
        ("sys.exit(0)", "exited with status 0"),
    ],
    ids=["call denied", "call fatal", "module missing", "not Python", "silent"],
)
def test_an_executor_that_cannot_start_gives_its_cause(cluster, monkeypatch, tmp_path, code, cause):
    cluster.node()
    monkeypatch.chdir(tmp_path)  # for a core dump
    use_python(monkeypatch, tmp_path, code)
    with pytest.raises(ReplicaError, match=f"cannot start: .*{cause}"):
        cluster.replica(1)


def test_a_failure_to_start_ends_with_its_cause(cluster, monkeypatch, tmp_path):
    cluster.node()
    with monkeypatch.context() as patch:
        use_python(patch, tmp_path, "print('not now'); sys.exit(1)")
        replica = cluster.replica(1, ready=False)
        with pytest.raises(ReplicaError, match="not now"):
            replica.wait_ready()
    eventually(lambda: replica.ranks[0].stats().ready)
    assert replica.wait_ready().run("offload", [b"a"], [0]).ok == (True,)


def test_sendfile_is_used_where_the_kernel_takes_it(cluster):
    assert kernel_sends_from(cluster.replica(1).pools[0].fileno())


@pytest.mark.parametrize("slice_bytes", [64 << 10, 3 << 19])
def test_a_pool_that_sendfile_refuses_offloads(cluster, slice_bytes):
    replica = cluster.replica(1, slots=2, slice_bytes=slice_bytes)
    reopen_over_secret_memory(replica)
    replica.fill(0, "kept")
    assert replica.run("offload", [b"a"], [0]).ok == replica.run("reload", [b"a"], [1]).ok
    assert replica.holds(1, "kept")
