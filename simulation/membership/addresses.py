"""One address of a fixed list, which leads now to one node and now to another.

Clients may use any node at any time, as if their links outlived every move. The nodes run the
shipped `Terms`. No executor is a witness.
"""

from collections import Counter
from random import Random
from types import SimpleNamespace

from kvpact.store.terms import Terms
from kvpact.timing import RECOVERY_S, TERM_S, TICK_S
from kvpact.wire.links import REFUSED, Refusal
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.membership.node import CLOCK_DRIFT

ADDRESS, BLOCK = "front:7400", bytes(range(16))
STORM_S = 120.0
OUTAGES = ("refuses", "closes", "swallows")  # what the address does while it leads to nobody
FAULTS = ("move", "move", "visit", "visit", "pause", "cut", "restart", "outage", "glimpse")
KEPT_S = RECOVERY_S - 0.001  # no pause or cut this short ends a term


class _Dial:
    def __init__(self, node, opened, failed):
        self.started_s = self.heard_s = node.clock()
        self._node, self._opened, self._failed = node, opened, failed
        self._over = False
        self._travel(self._connect)

    def abandon(self):
        self._over = True

    def close(self, cause, reset):
        self._failed(Refusal(cause, final=False))

    def _travel(self, then, *args):
        world = self._node.world
        world.clock.after(0.0001 + world.rng.random() ** 8 / 20, self._go, then, args)

    def _go(self, then, args):
        node, clock = self._node, self._node.world.clock
        if clock.now < (until_s := max(node.cut_until_s, node.paused_until_s)):
            clock.at(until_s + clock.rng.random() / 100, self._go, then, args)
        elif not self._over and node.alive:
            then(*args)

    def _connect(self):
        target = self._node.world.target
        if target == "refuses" or self._node.world.clock.now < self._node.refused_until_s:
            return self._failed(REFUSED)
        self.heard_s = self._node.clock()
        self._node.connected()
        if target != "swallows":
            self._travel(self._greet, target)

    def _greet(self, target):
        if target == "closes" or not target.alive:
            self._failed(Refusal("closed", final=False))
        elif target.world.clock.now < max(target.cut_until_s, target.paused_until_s):
            target.world.clock.after(0.01, self._go, self._greet, (target,))
        else:
            self._travel(self._opened, self, target.greeting)


class _Node:
    """It is its own `Network`, and the `Keeper` of its terms."""

    def __init__(self, world, earlier=None):
        self.world = world
        self.blocks, self.terms = (earlier.blocks, earlier.terms) if earlier else ({}, {})
        self.rng, self.greeting = Random(world.rng.random()), world.rng.randbytes(16)
        self.alive, self.paused_until_s, self.cut_until_s = True, 0.0, 0.0
        self.refused_until_s = 0.0  # a firewall turns away its dials, and nobody else's
        self.on_connect = None  # an aimed fault
        self._rate = earlier._rate if earlier else 1 + world.rng.uniform(-CLOCK_DRIFT, CLOCK_DRIFT)
        self._terms = Terms(self, self.greeting, lambda _: None, self)
        self._terms.called_at(ADDRESS)
        self._tick()

    def clock(self):
        return self.world.clock.now * self._rate

    def dial(self, address, purpose, greeting, opened, failed):
        return _Dial(self, opened, failed)

    def save_terms(self, terms):
        self.terms = terms

    def connected(self):
        if action := self.on_connect:
            self.on_connect = None
            action()

    def name(self):
        runs = self.alive and self.world.clock.now >= self.paused_until_s
        return runs and self._terms.names(ADDRESS, [BLOCK])[0]

    def _tick(self):
        if self.alive:
            if self.world.clock.now >= self.paused_until_s:
                self._terms.tick()
            self.world.clock.after(TICK_S, self._tick)


def simulate_moves(seed, trace=None):
    clock = Clock(seed, trace)
    world = SimpleNamespace(clock=clock, rng=clock.rng, counts=Counter(), latest=0)
    world.nodes = [_Node(world) for _ in range(clock.rng.randint(2, 3))]
    world.target = world.home = world.nodes[0]
    _traffic(world)
    while clock.now < STORM_S:
        clock.run(clock.now + clock.rng.expovariate(1 / 3))
        _strike(world)
    world.target = node = world.home
    for each in world.nodes:
        each.paused_until_s = each.cut_until_s = each.refused_until_s = 0.0
        each.on_connect = None
    clock.run(clock.now + 2.5 * TERM_S)
    if not (name := node.name()):
        raise Violation("recovery", "the node at the address does not serve plain keys")
    for blindness in ("paused_until_s", "cut_until_s"):
        setattr(node, blindness, clock.now + KEPT_S)
        clock.run(clock.now + KEPT_S + 1.5)
    world.target = clock.rng.choice(OUTAGES)
    clock.run(clock.now + KEPT_S)
    world.target = node
    clock.run(clock.now + TERM_S)
    if node.name() != name:
        raise Violation("saved means readable", "a short pause or break ended a term")
    return world.counts


def _strike(world):
    rng, clock, home = world.rng, world.clock, world.home
    kind, node = rng.choice(FAULTS), rng.choice([home, rng.choice(world.nodes)])
    seconds = rng.uniform(0, rng.choice([1, 2, 6]) * TERM_S)
    clock.note("fault", kind, world.nodes.index(node), f"{seconds:.2f}")
    world.counts[kind] += 1
    if kind == "move":
        world.target = world.home = rng.choice(world.nodes)
    elif kind == "visit":  # the address leaves and returns, and its node may miss all of that
        world.target = rng.choice([other for other in world.nodes if other is not home])
        back_s = clock.now + seconds
        if blindness := rng.choice([None, "paused_until_s", "cut_until_s", "refused_until_s"]):
            setattr(home, blindness, back_s)
        clock.run(back_s)
        world.target = home
    elif kind == "glimpse":  # during a visit it returns for a moment, just as its node can dial
        other = world.target = rng.choice([other for other in world.nodes if other is not home])
        home.cut_until_s = clock.now + rng.uniform(0, TERM_S)
        clock.run(home.cut_until_s)
        world.target = home
        clock.run(clock.now + rng.uniform(0, 0.1))
        world.target, home.cut_until_s = other, clock.now + seconds
        clock.run(home.cut_until_s)
        world.target = home
    elif kind == "pause":
        node.paused_until_s = clock.now + seconds
    elif kind == "cut":  # twice, the second time just after one dial has connected
        world.target = rng.choice(world.nodes)
        node.cut_until_s = clock.now + rng.uniform(0, TERM_S)
        node.on_connect = lambda: setattr(node, "cut_until_s", clock.now + seconds)
        clock.run(node.cut_until_s + seconds)
        node.on_connect, world.target = None, home
    elif kind == "restart":  # with its blocks or without, and the address may move meanwhile
        node.alive, world.target = False, rng.choice(world.nodes)
        clock.run(clock.now + seconds)
        if clock.chance(0.3):
            node.blocks = {}
        successor = world.nodes[world.nodes.index(node)] = _Node(world, node)
        world.target = world.home = successor if node is home else home
    else:
        world.target = rng.choice(OUTAGES)
        clock.run(clock.now + seconds)
        world.target = home


def _traffic(world):
    serving = [(node, name) for node in world.nodes if (name := node.name())]
    if len(serving) > 1:
        raise Violation("one owner", f"two nodes serve the address at {world.clock.now:.2f}")
    for node, name in serving:
        if node.blocks.get(name, world.latest) != world.latest:
            raise Violation("one write", f"a replaced write is served at {world.clock.now:.2f}")
        world.counts["hit"] += name in node.blocks
        if world.clock.chance(0.3):
            node.blocks[name] = world.latest = world.latest + 1
    world.clock.after(0.02, _traffic, world)
