"""Blocks get an earlier expiry while a node or a drive with other writes of them is away.

It has its own judge, which goes by a block's name and so covers writes that no call has seen.
"""

from dataclasses import dataclass
from math import inf
from unittest.mock import patch

from kvpact import Kind
from kvpact.keys.forms import stamp_of
from kvpact.protocol import debts, expiries
from kvpact.timing import RECOVERY_S
from simulation.faults import Faults
from simulation.node import NodeHost
from simulation.places import moved_to
from simulation.retention import _call
from simulation.world import Setup, running

AWAY_S = 12
FAULTS = "death", "pause", "cut", "power", "drive out", "date back", "reboot with date back"
ROOMS = 0, 12, debts.MOST_DEBTS
ALIASED = 0, debts.MOST_ALIASED, debts.MOST_ALIASED


@dataclass
class _Write:
    node: NodeHost
    block: bytes
    key: object  # the exact one
    may_go_s: float = inf
    gone_s: float = inf
    may_be_withheld_s: float = 0  # until then


@patch.multiple(expiries, ROUND_S=1, SKEW_S=0.02)
@patch("kvpact.executor.transfer.owed_expiries.MOST_OWED_BYTES", 0)
def absences(clock, ranks):
    rng, room = clock.rng, clock.draw("room", ROOMS)
    setup = Setup(min(ranks, 3), replicas=2, nodes=clock.draw("nodes", (2, 3)), durable=True)
    setup.drives = clock.draw("drives", (1, 2))
    aliased = clock.draw("aliased", ALIASED)
    limits = patch.multiple(debts, MOST_DEBTS=room, ASSURED_DEBTS=0, MOST_ALIASED=aliased)
    with limits, running(clock, setup) as world:
        writes = {}  # by stamp
        for node in world.nodes:
            node.keep_clock()
        world.wait_healthy()
        for _ in range(3):
            chains = [world.fresh_keys(rng.randint(1, 6)) for _ in range(5)]
            for chain in chains:
                _store(world, writes, rng.choice(world.nodes), chain, rng.choice((None, 8, 9000)))
            clock.run(clock.now + 2)
            away, fault = rng.choice(world.nodes), rng.choice(clock.given("faults", FAULTS))
            back_s = _strike(world, away, fault)
            others = [node for node in world.nodes if node is not away]
            for chain in chains[: rng.randint(1, 4)]:
                _store(world, writes, rng.choice(others), chain, rng.choice((0, 1, 30)))
                clock.run(clock.now + rng.uniform(0, 2))
            if loses_bills := fault == "drive out" and clock.chance(0.5):
                Faults(world).restart_now(away, 0.1)
            clock.run(back_s + RECOVERY_S)
            if room < max(ROOMS) and (loses_bills or not aliased):  # K877
                for write in [each for each in writes.values() if each.node is away]:
                    write.may_go_s = 0
            if fault == "reboot with date back":  # which may have been set only just now
                for write in [w for w in writes.values() if w.node is away and w.may_go_s < inf]:
                    write.may_be_withheld_s = clock.now + 1
            _judge(world, writes)
        for node in world.nodes:
            _strike(world, node, "power")
        clock.run(clock.now + AWAY_S + RECOVERY_S)
        _judge(world, writes)
        return world.history


def _strike(world, node, fault):
    """Returns when it is over."""
    faults, ahead_s = Faults(world), world.network.ahead_s
    if fault in ("death", "pause", "cut"):
        faults.lose_nodes([node], fault, AWAY_S)
    else:
        faults.restart_now(node, 1 if fault == "drive out" else AWAY_S)
    if fault in ("power", "drive out", "reboot with date back"):
        node.lose_power()
    world.history.counts["reboots with date back"] += fault == "reboot with date back"
    if fault == "drive out":
        node.drives[0].fail(["read"], AWAY_S)
    if fault.endswith("date back"):
        ahead_s[node.host] = -3600
        world.clock.after(AWAY_S + world.clock.rng.choice((1, RECOVERY_S)), ahead_s.clear)
    return world.clock.now + AWAY_S


def _store(world, writes, node, chain, expire_s):
    match = _call(world, Kind.MATCH, chain)
    keys = moved_to(node, match.first.completion.keys, match)
    offload = _call(world, Kind.OFFLOAD, keys, match.replica, expire_s=expire_s)
    done, life_s = offload.first.completion, inf if expire_s is None else expire_s
    # K545: a debt may go by a clock that its executor last saw behind.
    share = 0 if world.history.counts["reboots with date back"] else 0.99
    for block, key, is_ok in zip(chain, done.exact_keys, done.ok, strict=True):
        is_new = not any((w.node, w.block) == (node, block) for w in writes.values())
        world.checks.require(is_ok or not is_new, "work succeeds", done, offload)
        if is_ok:
            writes.setdefault(stamp_of(key), _Write(node, block, key))
        for write in [each for each in writes.values() if each.block == block]:
            write.may_go_s = min(
                write.may_go_s, offload.began_s + (share * life_s if expire_s else life_s)
            )
            write.gone_s = min(write.gone_s, offload.ended_s + life_s if is_ok else inf)


def _judge(world, writes):
    world.wait_healthy()
    for write in writes.values():
        reload = _call(world, Kind.RELOAD, [write.key])
        if reload.began_s > write.gone_s:
            world.history.counts["reads of expired blocks"] += 1
            world.checks.require(not reload.ok, "expired", f"{reload} hits", reload)
        if write.may_be_withheld_s < reload.began_s and reload.ended_s < write.may_go_s:
            world.checks.require(reload.ok, "saved means readable", f"{reload} misses", reload)
