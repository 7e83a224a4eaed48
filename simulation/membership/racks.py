"""Stores in racks: the loss of one, and the other stories with racks added."""

from functools import partial
from unittest.mock import patch

from kvpact.cluster.map import shares
from kvpact.cluster.map.dealing import groups_of
from kvpact.executor.matching.past_homes import HomesInRacks, PastHomes
from simulation.bugs import _edit as edit
from simulation.checks import Violation
from simulation.membership import stories
from simulation.membership.replica import SLOTS
from simulation.membership.stories import SILENT_FAILOVER_S, form, heal
from simulation.racks import DETOUR_S


def lost_rack(world):
    """It dies, loses its power or is cut off, is evicted, and comes back one node after another."""
    clock, rng = world.clock, world.rng
    world.racks = 3
    nodes = form(world, rng.choice([6, 9]), durable=True)
    owned = world.map.shares()
    racks = [[node for node in nodes if node.rack == first.rack] for first in nodes[:3]]
    lost = min(racks, key=lambda rack: sum(owned[node.name] for node in rack))
    how, seconds = rng.choice(["crash", "power", "cut"]), SILENT_FAILOVER_S + 6
    world.disturb()
    world.load(1)
    for node in lost:
        if how == "cut":
            world.cut(node, seconds + rng.uniform(0, 2), from_ranks=True)
        else:
            node.kill(loses_power=how == "power")
            clock.after(seconds + rng.uniform(0, 2), world.start, node)
    back_s, writer = clock.now + seconds, world.replicas[0]
    world.wait(DETOUR_S)
    earlier = len(world.traffic.chains)
    for _ in range(12):
        if not world.finish(writer, world.traffic.write(writer, "chain", SLOTS)):
            world.counts["chains not stored whole"] += 1
    if world.counts["chains not stored whole"] > 1:  # whose group may be one of the few split ones
        raise Violation("racks", "new chains still go to the lost rack")
    clock.run(back_s - 1)
    for hashes, _ in world.traffic.chains[earlier:]:
        if world.finish(writer, _leading_hits(hashes)) < len(hashes):
            raise Violation("hidden", "a chain that went round the rack misses after its eviction")
    require_groups_in_racks(world, 0)
    clock.run(back_s + 2)
    heal(world, 30)
    require_groups_in_racks(world)


def _leading_hits(hashes):
    return (yield "match", hashes).leading_hits


def in_racks(story, world):
    world.racks = world.rng.choice([2, 3])
    story(world)
    if world.is_settled():
        require_groups_in_racks(world)


def require_groups_in_racks(world, limit_s=5):
    def split_groups():
        current = world.map
        racks = [current.racks[current.members[number].name] for number in current.owners]
        return sum(len({racks[index] for index in group}) > 1 for group in groups_of(len(racks)))

    world.until(lambda: split_groups() < world.racks, limit_s, "racks", "groups span racks")


STORIES = {"lost_rack": lost_rack} | {
    f"racked_{name}": partial(in_racks, stories.STORIES[name])
    for name in ("storm", "planned", "handovers", "crossing", "stopped_leaver")
}

# Each with the promise that it breaks in `lost_rack`.
BUGS = {
    "editor forgets the racks": (
        partial(edit, shares.Draft, "_trial", "if not any(", "if True or any("),
        "racks",
    ),
    "homes may share a rack": (
        partial(patch.object, HomesInRacks, "homes", PastHomes.homes),
        "racks",
    ),
    "opposite homes are not asked once the map has changed": (
        partial(patch.object, HomesInRacks, "deep_homes", PastHomes.deep_homes),
        "hidden",
    ),
}
