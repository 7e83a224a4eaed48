"""Nothing that was revoked is served again, though the nodes or the ranks forget their logs."""

from msgspec import msgpack

from kvpact import Kind
from kvpact.keys.identity import generation_id
from kvpact.protocol.messages import PURPOSE, Answer, Revoke
from kvpact.protocol.revocations import retirement, store_id
from simulation.disks import SAFE_S
from simulation.ending import AFTERSHOCK_S, conclude
from simulation.faults import DOWNTIMES_S, DURATIONS_S, SNAPSHOTS, Faults
from simulation.history import Fault
from simulation.network import Endpoint
from simulation.process import Process
from simulation.world import LARGE_STORE, RECOVERY_BOUND_S, Setup, running

SPREAD_S = 2.0  # in which healthy ranks have agreed on a withdrawal, and every node has it


def revocations(clock, ranks):
    """A prompt that has been copied is withdrawn, or its generation retired. Then all nodes are put
    back to before that, or all ranks are replaced by ones that know nothing of it. In that
    case, nodes with drives lose all else."""
    rng = clock.rng
    clock.prefer({"seal_ambushes": 0})
    nodes = clock.draw("nodes", (1, 2, 5))
    setup = Setup(min(max(ranks, 2), 3), replicas=2, nodes=nodes, durable=True)
    setup.drives = clock.draw("drives", (0, 0, 1, 2))
    with running(clock, setup) as world:
        (writer, reader), faults = world.replicas, Faults(world)
        faults.disarm()
        world.wait_healthy()
        prompt = world.fresh_keys(4)
        offloads = [world.store_chain(writer, prompt), world.store_plain(writer, prompt)]
        world.store_chain(writer, spared := world.fresh_keys(4))
        for _ in range(rng.choice((1, 40))):
            world.match(reader, prompt + world.fresh_keys(1))
            clock.run(clock.now + 0.05)
        clock.run(clock.now + SAFE_S * bool(setup.drives))
        kind = clock.given("backup", "copy")
        put_backs = {node: faults.back_up(node, kind) for node in world.nodes}
        exact_keys = [list(keys) for keys in zip(*_exact_keys(world, prompt), strict=False)]

        def ask():
            for replica in world.replicas:
                for keys in (*exact_keys, prompt):
                    world.start(replica, rng.choice((Kind.RELOAD, Kind.LOOKUP)), keys)
                world.match(replica, prompt)
                if retires and clock.given("offloads", True):
                    world.store_plain(replica, world.fresh_keys(1))

        began_s = clock.now
        if retires := clock.draw("retires", (False, True)):
            retire(world, writer.ranks[0].generation)
        else:
            withdraw(world, offloads)
        ask()
        forgetful = clock.draw("forgetful", ("nodes", "nodes", "ranks"))
        if forgetful == "nodes":
            _restart_ranks(
                world, faults, rng.sample(world.ranks, rng.choice((0, len(world.ranks))))
            )
            for put_back in put_backs.values():
                put_back()
        elif forgetful == "all that are there":
            away = rng.sample(world.nodes, rng.choice((1, 1, nodes - 1)))
            faults.lose_nodes(away, rng.choice(("death", "pause", "cut")), rng.choice(DOWNTIMES_S))
            _replace_ranks(world, faults)
            for node in world.nodes:
                if node not in away:
                    put_backs[node]()
        else:
            _replace_ranks(world, faults)
            for node in world.nodes:
                faults.restart_now(node, 0.1)
                if setup.drives:
                    world.history.deliveries.node_put_back(node.name, began_s)
                    node.lose_power()
        while clock.now < faults.end_s + 2 * AFTERSHOCK_S:
            ask()
            clock.run(clock.now + rng.expovariate(5))
        # By now every node has been told again, so any of them may forget once more.
        faults.strike("lose_log", world.ranks[0], rng.choice(DURATIONS_S))
        clock.run(faults.end_s + AFTERSHOCK_S)
        ask()
        if retires:
            world.history.faults.append(Fault(set(), began_s, clock.now))
            for replica in world.replicas:
                replica.weights = 1
                for rank in replica.ranks:
                    rank.soon(clock.now, rank.switch, 1)
        return conclude(world, [tuple(spared)])


def restores(clock, ranks):
    """After a retirement that no rank recalls, some nodes are put back while the rest are away."""
    rng = clock.rng
    clock.prefer({"forgetful": "all that are there", "retires": True, "drives": 0})
    clock.prefer({"offloads": False})  # a restored node takes those: K1333
    clock.prefer(
        {"nodes": rng.choice((2, 3, LARGE_STORE)), "backup": rng.choice(("copy", *SNAPSHOTS))}
    )
    return revocations(clock, ranks)


def withdraw(world, offloads):
    """One rank repeats them, so they may be a mix of two attempts."""
    rank, revoked = world.clock.rng.choice(offloads[0].replica.ranks), world.history.revoked
    for offload in offloads:
        revoked[offload] = (world.clock.now, world.clock.now + SPREAD_S)
        rank.repeat(offload)
    world.clock.run(world.clock.now + SPREAD_S)


def retire(world, generation):
    """As `kvpact retire` does. The nodes then tell the ranks."""
    clock, began_s = world.clock, world.clock.now
    operator = Operator(world, retirement(generation_id(generation)))
    world.wait(lambda: not operator.waiting, began_s + RECOVERY_BOUND_S, "revoked", "unconfirmed")
    world.history.revoked[generation] = (began_s, clock.now)


class Operator(Process):
    def __init__(self, world, entry, then=lambda: None, nodes=None):
        """`then` is called once every node has confirmed the entry. `nodes` are another list."""
        super().__init__(world.clock, "operator")
        nodes = nodes or world.nodes
        self.waiting = len(nodes)  # for so many confirmations
        self._entry, self._then = entry, then
        network, addresses = Endpoint(world.network, self), sorted(n.address for n in nodes)
        for address in addresses:
            network.dial(
                address, PURPOSE, store_id(",".join(addresses)), self._opened, self.on_close
            )

    def turn(self):
        return RECOVERY_BOUND_S

    def on_frame(self, message, sums, slice_bytes):
        self.waiting -= not msgpack.decode(message, type=Answer).codes
        if not self.waiting:
            self.clock.after(0, self.kill)
            self.clock.after(0, self._then)

    def on_close(self, cause):
        pass

    def _opened(self, link, greeting):
        link.handler = self
        link.send(msgpack.encode(Revoke(1, self._entry)))


def _exact_keys(world, hashes):
    """For each hash, the exact keys that were handed out: one for each place that it was at."""
    known = world.history.exact_keys
    return [
        [key for (_, (name, *_)), keys in known.items() if name == wanted for key in keys[:1]]
        for wanted in hashes
    ]


def _replace_ranks(world, faults):
    """By ones that know no ban."""
    for rank in world.ranks:
        rank.machine.log_copy.entries.clear()
    _restart_ranks(world, faults, world.ranks)


def _restart_ranks(world, faults, ranks):
    for rank in ranks:
        faults.strike("crash_now", rank, 0)
