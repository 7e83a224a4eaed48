"""The faults of a store that keeps its map in etcd."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Iterator

from kvpact.harness.cluster.relay import Rule
from kvpact.harness.faults.active import ActiveFault
from kvpact.harness.plan import Fault, Plan

POLL_GAP_S = 0.25
MEAN_GAP_S = 5.0
LONGEST_FAULT_S = 16.0  # well past a silent node's eviction


@contextlib.asynccontextmanager
async def join(active: ActiveFault) -> AsyncIterator[None]:
    """The node is not started with the others."""
    await active.revive()
    yield


@contextlib.asynccontextmanager
async def drain(active: ActiveFault) -> AsyncIterator[None]:
    """When the fault ends the node starts again, once it has left."""
    scene, etcd = active.scene, active.scene.layout.etcd
    assert etcd
    address = scene.layout.node_addresses[active.fault.index]
    try:
        await asyncio.to_thread(etcd.admin().start_drain, address)
    except (ValueError, ConnectionError) as refusal:
        scene.announce(f"{active.fault} refused: {refusal}")
    yield
    draining = True
    while draining and active.child.alive and not scene.over:
        with contextlib.suppress(ConnectionError):
            draining = address in (await asyncio.to_thread(etcd.admin().snapshot)).draining
        await asyncio.sleep(POLL_GAP_S)
    while not scene.over:
        with contextlib.suppress(ConnectionError):
            await asyncio.to_thread(etcd.admin().end_drain, address)
            break
        await asyncio.sleep(POLL_GAP_S)
    await active.revive()


@contextlib.asynccontextmanager
async def isolate(active: ActiveFault) -> AsyncIterator[None]:
    """The node or replica is cut off from etcd, and from nothing else."""
    etcd, group = active.scene.layout.etcd, (active.fault.target, active.fault.index)
    assert etcd
    rules = [Rule((front,), hold=True) for front in etcd.relays[group].routes]
    for rule in rules:
        etcd.relays[group].add_rule(rule)
    yield
    for rule in rules:
        etcd.relays[group].remove_rule(rule)


def draw_storm(draw: random.Random, plan: Plan, begin_s: float, end_s: float) -> Iterator[Fault]:
    """Faults long enough to change the map, all over by `end_s`."""
    at_s = begin_s + draw.uniform(0, MEAN_GAP_S)
    while at_s < end_s - 1:
        for_s = round(draw.uniform(1, min(LONGEST_FAULT_S, end_s - at_s)), 2)
        node, stop = draw.randrange(plan.store_nodes), draw.choice(["kill", "pause"])
        choices = [
            [(stop, "node", node)],
            [("drain", "node", node)],
            [("isolate", "node", node), ("isolate", "replica", draw.randrange(plan.replicas))],
            [(stop, "etcd", draw.randrange(plan.etcd_members))],
            [(stop, "etcd", member) for member in range(plan.etcd_members)],
        ]
        for action, target, index in draw.choices(choices, (3, 2, 3, 2, 1))[0]:
            yield Fault(round(at_s, 2), action, target, index, 0, for_s)
        at_s += draw.expovariate(1 / MEAN_GAP_S)
