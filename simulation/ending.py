"""How a run ends: all heals, and then comes the proof that nothing is lost or left over."""

from collections import defaultdict
from itertools import product

from kvpact import Kind
from kvpact.keys.forms import inexact, is_placed, stamp_of
from kvpact.node.index.index import EXPIRY_S
from simulation.checks import PEER_TIMEOUT_S
from simulation.history import Write
from simulation.quotas import check_quotas
from simulation.world import RECOVERY_BOUND_S

AFTERSHOCK_S = 1.5  # what a fault held up can still arrive, and be noticed, after it ends
MOST_STORED_AGAIN = 4  # calls
MOST_FROM_DRIVES = 64  # in a call. They may pass through a tiny memory one by one
SWEEP_S = 1.5  # for a node to notice what has expired


def conclude(world, chains=()):
    clock, history, setup = world.clock, world.history, world.setup
    deadline_s = clock.now + RECOVERY_BOUND_S
    clock.run(clock.now + AFTERSHOCK_S)
    world.judge_work()
    world.wait(world.stores_everywhere, deadline_s, "recovery", "offloads are not stored again")
    history.calm_from_s = clock.now
    for rank in world.ranks:
        rank.executor.survived = True
    missing = _read_back(world)
    _match_again(world, chains)
    _store_again(world, missing)
    if history.deliveries.lack_verdicts():
        clock.run(clock.now + EXPIRY_S + SWEEP_S)  # an orphan stays, for its exact key
        _read_back(world)
        _match_again(world, chains)
    _fail_a_rival(world)
    _check_at_rest(world)
    world.audit()
    _check_nodes_at_rest(world)  # after the audit, since a verdict that never came fails both
    check_quotas(world)
    world.checks.check_waiting()
    history.counts[f"runs with {setup.ranks} ranks"] += 1
    history.counts[f"runs with ranks {world.shape}"] += 1
    return history


def _read_back(world):
    """Reload every write that was stored under a generation that some replica still has: by its
    exact key, and by the key that it was offloaded with. Returns the reloads that missed some."""
    stored, reloads = defaultdict(dict), []
    step = MOST_FROM_DRIVES if world.setup.drives else world.setup.slots
    for operation in world.history.operations:
        for position in range(len(operation.keys)):
            if (write := Write(operation, position)).stored:
                done = operation.first.completion
                for key in (done.exact_keys[position], write.key):
                    form = is_placed(key), bool(stamp_of(key))
                    stored[done.generation, operation.tenant, form][key] = None
    for (generation, tenant, _), keys in stored.items():
        if readers := [r for r in world.replicas if r.ranks[0].api.generation == generation]:
            reader, keys = world.clock.rng.choice(readers), list(keys)
            for start in range(0, len(keys), step):
                some = keys[start : start + step]
                reloads.append(world.start(reader, Kind.RELOAD, some, tenant=tenant))
                world.finish(reloads[-1])
    return [reload for reload in reloads if reload.first and not reload.ok]


def _store_again(world, reloads):
    """Some lost blocks get a new write, which the exact key of the lost one must not give."""
    for reload in reloads[:MOST_STORED_AGAIN]:
        lost = [key for key, ok in zip(reload.keys, reload.first.ok, strict=True) if not ok][:3]
        for kind, keys in ((Kind.OFFLOAD, dict.fromkeys(map(inexact, lost))), (Kind.RELOAD, lost)):
            world.finish(world.start(reload.replica, kind, keys, tenant=reload.tenant))


def _match_again(world, chains):
    for chain, tenant in product(dict.fromkeys(chains), world.setup.tenants):
        reader = world.clock.rng.choice(world.replicas)
        done = world.match(reader, chain, tenant).first.completion
        if done.leading_hits and world.clock.chance(0.3):
            reload = world.start(reader, Kind.RELOAD, done.keys[: done.leading_hits], tenant=tenant)
            world.finish(reload)


def _fail_a_rival(world):
    """A block is readable as soon as one rank has reported it, and a failed rival leaves it."""
    rng = world.clock.rng
    writer = rng.choice(world.replicas)
    sharing = [writer] if writer.private else [r for r in world.replicas if not r.private]
    reader, rival = rng.choice(sharing), rng.choice(sharing)
    keys = world.fresh_keys(3)
    world.run(rival, Kind.OFFLOAD, keys[:1], refuser=rng.choice(rival.ranks))
    offload = world.run(writer, Kind.OFFLOAD, keys)
    reload = world.run(reader, Kind.RELOAD, keys)
    world.finish(reload)
    world.finish(offload)
    world.run(rival, Kind.OFFLOAD, keys, refuser=rng.choice(rival.ranks))
    again = world.run(reader, Kind.RELOAD, keys)
    if world.setup.capacity_blocks >= 1000 and reload.unanimous:
        world.checks.require(offload.ok and reload.ok, "saved means readable", f"{keys} missed")
        world.checks.require(again.ok, "saved means readable", f"a failed rival hid {keys}")


def _check_at_rest(world):
    """Once every call is over, nothing of any operation is left."""
    clock, checks = world.clock, world.checks
    without_id = [o.joined_s for o in world.history.operations if o.op_id is None and o.calls]
    # The leader waits for the peers of a call that one rank made, even if it was refused.
    clock.run(max(clock.now, max(without_id, default=0) + PEER_TIMEOUT_S) + 0.7)
    for rank in world.ranks:
        queued = sum(rank.api.stats().queued_blocks.values())
        at_rest = not (rank.calls or queued) and rank.executor.at_rest
        checks.require(at_rest, "bounded state", f"{rank.name} is not at rest")
    for rank in world.ranks:
        rank.restart(None)
    world.wait(lambda: not any(rank.up for rank in world.ranks), clock.now + 5, "close", "it hangs")
    # TCP may deliver a dead rank's slices or holds even now, and expiry counts from then.
    closed_s, deliveries = clock.now, world.history.deliveries
    while clock.now < (rest_s := max(closed_s, deliveries.last_word_s) + EXPIRY_S + SWEEP_S):
        clock.run(rest_s)


def _check_nodes_at_rest(world):
    checks, deliveries, setup = world.checks, world.history.deliveries, world.setup
    least_bytes = sum(setup.slice_sizes) // 2 if setup.is_coded else setup.block_bytes
    for node in world.nodes:
        stats = node.stats()
        # No timer drops a complete write, so one stays if nobody is left who can tell its verdict.
        lost = (
            w for w in node.staged() if w.order and deliveries.verdict_is_lost(node.name, w.tag)
        )
        clean = stats.staged_writes == sum(len(w.ids) for w in lost)
        clean &= stats.connections == node.links_from(world.nodes)
        clean &= bool(stats.staged_bytes) == bool(stats.staged_writes)
        blocks = stats.blocks + stats.staged_writes
        clean &= blocks * least_bytes <= stats.used_bytes <= blocks * setup.block_bytes
        checks.require(clean, "bounded state", f"{node.name} is not at rest: {stats}")
