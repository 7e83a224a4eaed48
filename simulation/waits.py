"""One replica waits for chains that another stores, as a decoder waits for its prefill."""

from kvpact import Kind, Reason
from kvpact.executor.matching.waiting import LONGEST_GAP_S
from simulation.ending import conclude
from simulation.excuses import Excuses
from simulation.faults import Faults
from simulation.world import Setup, running

WAIT_S, DEADLINE_S, LONG_WAIT_S = 1.5, 0.7, 40.0
PROMPT_S = LONGEST_GAP_S + 0.025  # from the last block's `stored` to the waiting match's end
LATEST_S = 0.15  # after its time, even if a verdict that it has seen coming is held up
NODE_FAULTS = ("pause_node", "restart_node", "reboot_node", "cut_from_node")


def waits(clock, ranks):
    """A wait ends soon after its chain is whole, and otherwise when its time is over."""
    rng = clock.rng
    setup = Setup(min(ranks, 8), replicas=2, slice_sizes=(24,), slots=200, delay_s=0.0005)
    setup.nodes, setup.hasty = clock.draw("nodes", (1, 2, 5, 9)), clock.draw("hasty", (False, True))
    setup.capacity_blocks = 4000
    with running(clock, setup) as world:
        faults, prompt = Faults(world), world.fresh_keys(rng.choice((0, 3, 20)))
        chains = [(*prompt, *world.fresh_keys(rng.randint(1, 50))) for _ in range(8)]
        world.wait_healthy()
        for chain in chains[:5]:
            _pass_on(world, chain)
        _outlast_a_fault(world, faults, chains[5])
        for chain in chains[6:]:
            clock.after(rng.uniform(0, 0.5), faults.inject)
            _pass_on(world, chain)
            clock.run(clock.now + 0.5)
        faults.disarm()
        clock.run(max(clock.now, faults.end_s))
        return conclude(world, chains)


def start_waiting(world, replica, chain, wait_s, deadline_s=None):
    op_id = next(replica.ids) if world.clock.chance(0.7) else None
    match = world.history.new(replica, Kind.MATCH, op_id, chain)
    match.chain, match.wait_s, match.deadline_s = match.keys, wait_s, deadline_s
    for rank in replica.ranks:
        rank.submit(match)
    return match


def _pass_on(world, chain):
    clock, rng, (writer, reader) = world.clock, world.clock.rng, world.replicas
    if not all(rank.up and not rank.scripted for rank in world.ranks):
        return
    match = start_waiting(world, reader, chain, WAIT_S, rng.choice((None, None, DEADLINE_S)))
    if clock.chance(0.15):
        rank = rng.choice(reader.ranks)
        clock.after(rng.uniform(0, 0.5), rank.cancel, match.calls[rank.index])
    whole_s = _store_in_pieces(world, writer, chain)
    if world.finish(match).first and not any(call.cancelled for call in match.calls.values()):
        _judge(world, match, whole_s)


def _store_in_pieces(world, writer, chain):
    """In any order, and sometimes not all. Returns when the chain was whole, if it is."""
    clock, rng, match = world.clock, world.clock.rng, world.match(writer, chain)
    if not (match.first and match.first.completion.end.placed):
        return None
    done, step = match.first.completion, rng.randint(8, 30)
    starts = range(done.leading_hits, len(chain), step)
    left = rng.sample(starts, len(starts))
    while left and clock.chance(0.9):
        clock.run(clock.now + rng.choice((0, 0.01, 0.2)) * rng.random())
        if any(rank.scripted for rank in writer.ranks):
            return None
        offload = world.start(writer, Kind.OFFLOAD, done.keys[left[-1] :][:step])
        offload.match, offload.basis, offload.chain = match, match, chain[: left.pop() + step]
        if not world.finish(offload).ok:
            return None
    return None if left else clock.now


def _judge(world, match, whole_s):
    done, ended_s = match.first.completion, match.first.ended_s
    over_s = match.began_s + (match.deadline_s or match.wait_s)

    def require(condition, detail):
        world.checks.require(condition, "waiting", f"{match} {detail}", match)

    if done.end.placed and not match.ok:
        require(ended_s >= over_s - 1e-6, f"gives up {over_s - ended_s:.3f} s early")
        world.history.counts["waits that ran out"] += 1
    if (excuses := Excuses(world.history, world.setup)).touched(match):
        return
    # A fault on the writer's side may keep a verdict from its node, though it was reported.
    writer, nodes = world.replicas[0], {node.name for node in world.nodes}
    is_calm = not excuses.fault_among(writer, nodes, match.began_s, ended_s)
    late_s = ended_s - over_s
    require(late_s < (PROMPT_S if is_calm else LATEST_S), f"waits {late_s:.3f} s too long")
    if is_calm and whole_s and whole_s + PROMPT_S < over_s:
        require(match.ok and ended_s < whole_s + PROMPT_S, f"is not over by {whole_s:.3f} s")
        world.history.counts["waits that hit"] += 1
    elif not match.ok:
        cut_short = Reason.DEADLINE in done.reasons
        require(cut_short == bool(match.deadline_s), f"ends with {set(done.reasons)}")


def _outlast_a_fault(world, faults, chain):
    clock, rng, (writer, reader) = world.clock, world.clock.rng, world.replicas
    match = start_waiting(world, reader, chain, LONG_WAIT_S)
    clock.run(clock.now + rng.uniform(0, 0.1))
    faults.strike(rng.choice(NODE_FAULTS), rng.choice(reader.ranks), rng.uniform(0.1, 3))
    clock.run(max(clock.now, faults.end_s) + 10)
    healed_s, offload = faults.end_s, world.store_chain(writer, chain)
    clock.run(clock.now + PROMPT_S)
    if faults.end_s > healed_s:  # the node was to die in the middle of a write
        clock.run(faults.end_s + 10)
        offload = world.store_chain(writer, chain)
    in_time = world.finish(match).ok and match.first.ended_s < offload.ended_s + PROMPT_S
    world.checks.require(in_time, "waiting", f"{match} does not outlast a fault", match)
