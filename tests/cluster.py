"""Real store processes and replicas for tests. A replica's ranks share the test's process.

Loopback addresses stand for machines. Ranks are *apart*, each with an address and so an executor of
its own, unless the test has one of the marks below or gives `machines=`.
"""

import contextlib
import itertools
import mmap
import os
import random
import resource
import signal
import time

import pytest

from kvpact import Executor, HostPool, Namespace, Reason, Verdict
from kvpact.client.process import _Keeper
from kvpact.harness.cluster import Context, LocalStore, Node, reserve_port, reserve_rank_ports
from kvpact.ipc.outcomes import Outcomes
from kvpact.ipc.shared import Shared
from kvpact.keys.forms import is_placed

NAMESPACE = Namespace(model="test-model", dtype="bfloat16")
together = pytest.mark.parametrize("rank_layout", ["together"])  # all of a replica on one machine
together_and_apart = pytest.mark.parametrize("rank_layout", ["together", "apart"])


@contextlib.contextmanager
def reserved_address():
    """A port that no other program is given, though a listener with SO_REUSEADDR may bind it."""
    with contextlib.ExitStack() as stack:
        yield reserve_port(stack)


def slice_of(label, rank, size):
    return random.Random(f"{label} {rank}").randbytes(size)


def eventually(condition, timeout_s=15):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"not true within {timeout_s} s"
        time.sleep(0.02)
    return value


# A limit that nothing uses marks a keeper whose machine is paused, also for ranks that are forked.
_PAUSE_MARK, _wake = resource.RLIMIT_MSGQUEUE, _Keeper.wake


def _wake_unless_marked(keeper):
    with contextlib.suppress(OSError):
        if resource.prlimit(keeper.pid, _PAUSE_MARK) != (1, 1):
            _wake(keeper)


_Keeper.wake = _wake_unless_marked


def pause_keeper(keeper):
    """As when its machine is paused. Its rank must run the test, so is only kept from waking it."""
    resource.prlimit(keeper, _PAUSE_MARK, (1, 1))
    os.kill(keeper, signal.SIGSTOP)


def pause_executor(pid):
    """With its keeper, as when their machine is paused. A keeper that ran on would replace it."""
    pause_keeper(keeper := os.getpgid(pid))
    os.killpg(keeper, signal.SIGSTOP)


def pause_after_its_vote(rank):
    """A node has a slice a moment before the executor hears so, and votes."""
    with open(rank._calls._process._fds.locker.get(), "r+b", buffering=0) as file:
        shared = Shared(memoryview(mmap.mmap(file.fileno(), 0)))
    eventually(lambda: any(not each.codes for each in Outcomes(shared).inherited.values()))
    pause_executor(rank.stats().executor_pid)


def resume_executor(pid):
    os.killpg(os.getpgid(pid), signal.SIGCONT)


def kill_paused_executor(pid):
    """Its keeper goes on."""
    keeper = os.getpgid(pid)
    os.kill(pid, signal.SIGKILL)
    os.kill(keeper, signal.SIGCONT)


class StoreNode(Node):
    """A running node outside any `Cluster`."""

    def __init__(self, address, capacity, *flags, env=None):
        super().__init__(address, capacity, *flags, context=Context(environment=env or {}))
        self.start()


class _OfNewKeys(list):
    """Submissions of an offload that must not end as `hit`. That would move no bytes, and a test
    which meant to write would pass without having tested anything."""


class Replica:
    def __init__(self, addresses, slots, slice_bytes, **options):
        self.addresses = addresses
        self.options = {"namespace": NAMESPACE, "generation": "g1"} | options
        sizes = [slice_bytes] * len(addresses) if isinstance(slice_bytes, int) else slice_bytes
        self.pools = [HostPool(slots, size) for size in sizes]
        self.ranks = [self.open_rank(rank) for rank in range(len(addresses))]
        self.ids = itertools.count(1)

    def open_rank(self, rank, **options):
        options = {"ranks": self.addresses} | self.options | options
        return Executor(self.pools[rank], rank=rank, **options)

    def wait_ready(self):
        for executor in self.ranks:
            executor.wait_ready(30)
        return self

    def fill(self, slot, label):
        for rank, pool in enumerate(self.pools):
            pool[slot][:] = slice_of(label, rank, pool.slice_bytes)

    def holds(self, slot, label):
        return all(
            pool[slot] == slice_of(label, rank, pool.slice_bytes)
            for rank, pool in enumerate(self.pools)
        )

    def submit(self, kind, *arguments, **options):
        """An offload of plain keys that does not name `if_absent` claims that they are new, and
        of the current generation."""
        op_id = next(self.ids)
        if (
            kind == "offload"
            and "if_absent" not in options
            and not any(map(is_placed, arguments[0]))
        ):
            return _OfNewKeys(
                e.offload(
                    op_id, *arguments, if_absent=True, **{"generation": e.generation} | options
                )
                for e in self.ranks
            )
        return [getattr(e, kind)(op_id, *arguments, **options) for e in self.ranks]

    def run(self, kind, *arguments, **options):
        return agreed(self.submit(kind, *arguments, **options))

    def close(self):
        for executor in self.ranks:
            executor.close()


def agreed(submissions, timeout_s=20):
    """Rank 0's completion, or that of the rank which saw the cause of its failure. All ranks must
    have the same verdicts."""
    completions = [submission.result(timeout_s) for submission in submissions]
    assert len({completion.verdicts for completion in completions}) == 1, completions
    if isinstance(submissions, _OfNewKeys):
        assert Verdict.HIT not in completions[0].verdicts, "use new keys, or pass if_absent=True"
    first = completions[0]
    return next((each for each in completions if _explains(each, first)), first)


def _explains(completion, other):
    """A rank that has no hit ends its call at once, with its own reason. If it came to the store
    after a peer, it has seen only what that peer did about the cause: a drop, or an abort."""
    effects = {(Reason.CHECKSUM, Reason.ABSENT), (Reason.STORE_FULL, Reason.CANCELLED)}
    return not any(other.ok) and effects & {*zip(completion.reasons, other.reasons, strict=True)}


class Cluster(LocalStore):
    together = False

    @property
    def store(self):
        return self.url

    def add_etcd(self, *arguments, **options):
        """Other tests can stall the machine's disk for seconds, and none cuts etcd's power."""
        etcd = super().add_etcd(*arguments, **options)
        for member in etcd.members.values():
            member.command.append("--unsafe-no-fsync")
        return etcd

    def node(self, capacity="64MiB", *flags, env=None):
        node = self.add_node(capacity, *flags)
        node.env |= env or {}
        node.start()
        return node

    def rank_addresses(self, ranks, machines=None):
        return reserve_rank_ports(self, ranks, machines or (1 if self.together else ranks))

    def replica(self, ranks=3, slots=16, slice_bytes=4096, ready=True, machines=None, **options):
        if "store" not in options and not self.nodes:
            self.node()
        options.setdefault("store", self.store)
        replica = Replica(self.rank_addresses(ranks, machines), slots, slice_bytes, **options)
        self.callback(replica.close)
        return replica.wait_ready() if ready else replica
