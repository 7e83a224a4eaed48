"""K1210: a new entry of the log reaches every node, and only a few times, however many executors
there are."""

from collections import Counter

import pytest
from msgspec import msgpack

from kvpact import Kind
from kvpact.executor.transfer.heard_entries import PATIENCE_S
from kvpact.keys.identity import tenant_id
from kvpact.node.serve.logs import Logs
from kvpact.protocol.messages import PURPOSE, Revoke
from kvpact.protocol.revocations import erasure, has_pairs, quota
from simulation.clock import Clock
from simulation.network import Endpoint
from simulation.process import Process
from simulation.world import Setup, running

REPLICAS, NODES = 24, 6
ACME = tenant_id("acme")


class Operator(Process):
    """Gives an entry to some nodes, and ends."""

    def __init__(self, world, nodes, entry):
        super().__init__(world.clock, "operator")
        self._entry, (store,) = entry, world.nodes[0]._node.context.clients.stores
        for node in nodes:
            Endpoint(world.network, self).dial(node.address, PURPOSE, store, self._opened, print)

    def turn(self):
        return 60.0

    def on_frame(self, *_):
        pass

    def on_close(self, _):
        pass

    def _opened(self, link, _):
        link.handler = self
        link.send(msgpack.encode(Revoke(1, self._entry)))


@pytest.fixture(params=[0, 1], ids=["in memory", "with drives"])
def world(request):
    setup = Setup(ranks=1, replicas=REPLICAS, nodes=NODES, drives=request.param)
    with running(Clock(0), setup) as world:
        world.wait_healthy()
        world.clock.run(world.clock.now + 2)
        yield world


@pytest.fixture
def arrivals(monkeypatch):
    """By entry, and then by node."""
    counts, add = {}, Logs.add

    def counted(logs, store_id, entries, **more):
        for entry in entries:
            counts.setdefault(entry, Counter())[logs] += 1
        return add(logs, store_id, entries, **more)

    monkeypatch.setattr(Logs, "add", counted)
    return counts


def settle(world):
    world.clock.run(world.clock.now + max(PATIENCE_S) + 1)


def test_a_tenants_first_two_copies_tell_each_node_once(world, arrivals):
    (rank,), keys = world.replicas[0].ranks, world.fresh_keys(1)
    call = world.history.new(rank.replica, Kind.OFFLOAD, 1, keys, "acme")
    call.terms["copies"] = 2
    rank.submit(call)
    assert all(world.finish(call).first.ok)
    settle(world)
    assert [*arrivals[has_pairs(ACME)].values()] == [1] * NODES


@pytest.mark.parametrize("entry", [erasure(ACME, 1), quota(ACME, 1, 1)], ids=["a ban", "a quota"])
@pytest.mark.parametrize("told", [NODES, 1], ids=["all nodes are told", "only one is"])
def test_an_operators_entry_reaches_every_node_a_few_times(world, arrivals, entry, told):
    Operator(world, world.nodes[:told], entry)
    settle(world)
    assert len(arrivals[entry]) == NODES
    assert max(arrivals[entry].values()) <= (1 if told == NODES else REPLICAS // 4)


def test_a_node_writes_an_entry_once_while_its_drives_save_it():
    with running(Clock(0), Setup(ranks=1, drives=1)) as world:
        world.wait_healthy()
        logs, written = world.nodes[0]._node.logs, []
        logs._volume.append_log = lambda _, entries: written.extend(entries)
        for _ in range(3):
            assert not logs.add(b"store", [erasure(ACME, 1)])
        assert written == [erasure(ACME, 1)]
