"""How each node of a store is doing, from its own counters and the map."""

from collections.abc import Iterable, Iterator, Mapping
from statistics import fmean
from typing import TYPE_CHECKING

from msgspec import Struct, structs

from kvpact.backends.placement import FixedList
from kvpact.net.query import ask_nodes
from kvpact.protocol.messages import WITHOUT_ETCD
from kvpact.protocol.queries import HIT_RATIOS, AskStats, NodeStats
from kvpact.protocol.revocations import store_id
from kvpact.protocol.version import LEVEL
from kvpact.store_option.locator import EtcdStore, FixedStore, parse_store

if TYPE_CHECKING:
    from kvpact.cluster.map.registry import Snapshot
    from kvpact.cluster.map.storemap import Volume

RATED = (
    *("requests", "bytes_in", "bytes_out", "hits", "misses", "published", "evicted"),
    *("missed_new", "missed_evicted", "busy_in_s", "busy_out_s", "shed_in", "shed_out"),
    *("disk_hits", "disk_bytes_read", "disk_bytes_written", "disk_declined", "disk_skipped"),
)
SILENT = "silent"  # in etcd. Its answer, or the lack of one, gives a member its health
SLOW_SHARE = 0.2  # a node that has lately been stalled for this share of the time is slow
FOREIGN_BANS = (
    "it has bans from another list, so blocks on other nodes miss. If they are this store's, "
    "repeat them with this --store. If not, empty the node; see docs/weights.md"
)
IS_AWAITED = (
    "it may know of a ban, so the others withhold their earlier blocks until it is back or given "
    "up on; see docs/weights.md"
)
AWAITS_REPLICA = "it withholds its earlier blocks, since its replicas cannot reach the other nodes"


class NodeStatus(Struct):
    address: str
    # Or slow, overloaded, degraded or down.
    # With etcd also joining, draining, restarting, isolated, waiting or evicted.
    health: str = "ok"
    cause: str | None = None
    share: float | None = None  # of the blocks, by the map in etcd
    fill: float | None = None
    rates: dict[str, float] | None = None  # a second, since the last look
    stats: dict[str, float | None] | None = None
    id: str | None = None  # of its directory, in a store in etcd
    release: str | None = None
    rack: str | None = None


class StoreStatus(Struct):
    nodes: list[NodeStatus]
    map_version: int | None = None
    trouble: str | None = None  # with etcd; the nodes are then those last known
    drained: list[str] = []  # nodes that are kept out on purpose
    hit_ratios: dict[str, float] = {}  # by multiples of the capacity; estimates, but for "1"

    @property
    def well(self) -> bool:
        return not self.trouble and all(node.health == "ok" for node in self.nodes)


def parse_own_store(store: str) -> FixedStore | EtcdStore:
    parsed = parse_store(store)
    if not isinstance(parsed, FixedStore | EtcdStore):
        raise ValueError(
            "a Valkey store has no kvpact nodes to ask; use `valkey-cli INFO` for its memory "
            "and evictions, and the executors' logs and metrics for the rest"
        )
    return parsed


class Survey:
    def __init__(self, store: str, timeout_s: float) -> None:
        self._store, self._timeout_s = parse_own_store(store), timeout_s
        self._members: StoreStatus | None = None
        self._store_id = b""
        self._earlier: Mapping[str, NodeStats] = {}

    def look(self) -> StoreStatus:
        members = self._members = self._find_members()
        addresses = [node.address for node in members.nodes if node.health != "evicted"]
        listed = (
            store_id(FixedList(addresses).scope) if isinstance(self._store, FixedStore) else b""
        )
        replies = ask_nodes(addresses, AskStats(0, listed), None, self._timeout_s, self._store_id)
        outcomes = dict(zip(addresses, replies, strict=True))
        # Not by the level in force, which an emptied node only presumes.
        is_upgraded_list = isinstance(self._store, FixedStore) and any(
            isinstance(stats, NodeStats) and stats.level_of_files >= LEVEL for stats in replies
        )
        culprits = {
            node for each in replies if isinstance(each, NodeStats) for node in each.foreign_bans_on
        }
        nodes = []
        for node in members.nodes:
            outcome = None if node.health == "evicted" else outcomes.get(node.address)
            if isinstance(outcome, NodeStats):
                node = _measured(node, outcome, self._earlier.get(node.address))
                if is_upgraded_list and outcome.level < LEVEL:
                    cause = "it runs an earlier release than the store; upgrade or stop it"
                    node = structs.replace(node, health="degraded", cause=cause)
            elif outcome and not node.cause:
                cause = str(outcome).removeprefix(f"{node.address}: ")
                node = structs.replace(node, health="down", cause=cause)
            if node.address in culprits:
                node = _degraded(node, FOREIGN_BANS)
            nodes.append(node)
        answers = {a: o for a, o in outcomes.items() if isinstance(o, NodeStats)}
        nodes, self._earlier = list(_note_withholding(nodes, answers, self._earlier)), answers
        hit_ratios = _hit_ratios(self._earlier.values())
        return structs.replace(members, nodes=nodes, hit_ratios=hit_ratios)

    def _find_members(self) -> StoreStatus:
        if isinstance(self._store, FixedStore):
            return StoreStatus([NodeStatus(address) for address in self._store.nodes])
        from kvpact.cluster.operator.admin import Admin

        admin = Admin(self._store)
        try:
            snapshot = admin.existing()
        except ConnectionError as error:
            if self._members is None:
                raise
            return structs.replace(self._members, trouble=str(error))
        self._store_id = admin.store_id
        return _members_in(snapshot)


def _degraded(node: NodeStatus, cause: str) -> NodeStatus:
    health = "degraded" if node.health == "ok" else node.health
    return structs.replace(node, health=health, cause="; ".join(filter(None, [node.cause, cause])))


def _note_withholding(
    nodes: list[NodeStatus], answers: Mapping[str, NodeStats], earlier: Mapping[str, NodeStats]
) -> Iterator[NodeStatus]:
    """Adds a cause to those for whose sake blocks are withheld. It says nothing of a node that only
    awaits its first replica, which vouches for it before its first request."""
    # A node of an earlier release does not say.
    may_be_whole = any(each.has_whole_log or each.level < LEVEL for each in answers.values())
    doubting = {address: each for address, each in answers.items() if each.may_withhold}
    are_awaited = doubting and not may_be_whole and not all(node.stats for node in nodes)
    for node in nodes:
        now = doubting.get(node.address) if node.stats else None
        if are_awaited:
            yield node if node.stats else _degraded(node, IS_AWAITED)
        elif now and now.withheld > earlier.get(node.address, now).withheld:
            yield _degraded(node, AWAITS_REPLICA)
        else:
            yield node


def _members_in(snapshot: "Snapshot") -> StoreStatus:
    from kvpact.cluster.map.shares import capacities_of
    from kvpact.cluster.map.storemap import names

    if (current := snapshot.map) is None:
        return StoreStatus([NodeStatus(address, "joining", share=0) for address in snapshot.nodes])
    ranges, drained = current.shares(), names(current.drained)
    volumes = {member.name: member for member in current.members}
    volumes |= {n: r.volume for n, r in snapshot.records.items() if n in ranges or n not in drained}
    capacities = capacities_of([volume for name, volume in volumes.items() if name not in drained])
    all_ranges, all_bytes = len(current.owners), sum(capacities.values())
    nodes = []
    for name, volume in sorted(volumes.items(), key=lambda item: item[1].address):
        node = NodeStatus(volume.address, share=ranges.get(name, 0) / all_ranges, id=_id(volume))
        node.rack = current.racks.get(name)
        if name in snapshot.restarting:
            node.health, node.cause = "restarting", "it was stopped, and its share waits for it"
        elif name not in snapshot.running:
            node.health = SILENT
        elif name in drained:
            node.health = "draining"
        elif ranges.get(name, -1) <= all_ranges * capacities[name] / all_bytes - 1:
            # While a leaver gives up its share, every other node is short of its own.
            node.health = "ok" if node.share and snapshot.draining else "joining"
        nodes.append(node)
    for volume in current.absent:
        if volume.name not in volumes:
            cause = (
                "it fell silent, and others took its share; start it again, or run "
                f"`kvpact drain --gone {volume.name}`"
            )
            nodes.append(NodeStatus(volume.address, "evicted", cause, 0, id=_id(volume)))
    for volume in current.drained:
        if volume.name in current.outdated and volume.name not in ranges:
            cause = "it runs an earlier release than the store; it joins again once it is upgraded"
            nodes.append(NodeStatus(volume.address, "evicted", cause, 0, id=_id(volume)))
    kept_out = sorted(volume.address for volume in current.drained if volume.name not in ranges)
    return StoreStatus(nodes, current.version, drained=kept_out)


def _id(volume: "Volume") -> str | None:
    return None if volume.name == volume.address else volume.name


def _hit_ratios(nodes: Iterable[NodeStats]) -> dict[str, float]:
    """The nodes' ratios, weighted by capacity, since a node's traffic follows its capacity."""
    used = [stats for stats in nodes if stats.hit_ratio is not None]
    weights = [stats.capacity_bytes for stats in used]
    return {
        f"{scale:g}": fmean([getattr(stats, field) for stats in used], weights)
        for scale, field in HIT_RATIOS.items()
        if used
    }


def _measured(node: NodeStatus, stats: NodeStats, earlier: NodeStats | None) -> NodeStatus:
    rates = None
    if earlier and earlier.started_s == stats.started_s and earlier.uptime_s < stats.uptime_s:
        gap_s = stats.uptime_s - earlier.uptime_s
        rates = {name: (getattr(stats, name) - getattr(earlier, name)) / gap_s for name in RATED}
    fill = stats.used_bytes / stats.capacity_bytes
    counters = structs.asdict(stats)
    disk_trouble = counters.pop("disk_trouble")
    del counters["foreign_bans_on"]
    if obstacle := counters.pop("obstacle"):
        health = "isolated" if obstacle.startswith(WITHOUT_ETCD) else "waiting"
        node = structs.replace(node, health=health, cause=obstacle)
    elif node.health == SILENT:
        cause = "it has no record in etcd, so the node that answers may belong to another store"
        node = structs.replace(node, health="down", cause=cause)
    elif node.health == "ok" and stats.detached:
        cause = "its data directory is full or unreadable; make room, or mend it and restart"
        node = structs.replace(node, health="degraded", cause=cause)
    elif node.health == "ok" and stats.stalled_share >= SLOW_SHARE:
        cause = f"it has lately been unable to answer for {stats.stalled_share:.0%} of the time"
        node = structs.replace(node, health="slow", cause=cause)
    elif node.health == "ok" and rates and (rates["shed_in"] or rates["shed_out"]):
        shed = [
            work for work, way in (("offloads", "in"), ("reloads", "out")) if rates[f"shed_{way}"]
        ]
        cause = f"its link is full, so it sheds {' and '.join(shed)}"
        node = structs.replace(node, health="overloaded", cause=cause)
    elif node.health == "ok" and disk_trouble:
        node = structs.replace(node, health="degraded", cause=disk_trouble)
    node = structs.replace(node, rack=counters.pop("rack") or None)
    release = counters.pop("release")
    return structs.replace(node, fill=fill, rates=rates, stats=counters, release=release)
