"""Why one operation may fail, or one write miss. Each reason names the fault and where it fell."""

from math import inf

from kvpact import Kind, Verdict
from kvpact.keys.forms import hash_of
from kvpact.timing import OVERDUE_S
from simulation.deliveries import doubt_ended_s
from simulation.history import Write
from simulation.places import nodes_of
from simulation.terms import Terms, life_s

VERDICT_PATIENCE_S = 10.0  # a fault this long may keep a verdict from its node
FULL_SHARE = 15 / 16  # of a node. It frees the rest ahead of writes that are announced
FLOOR_SHARE = 0.1  # of a node's capacity, that is written after a block before it may be evicted
VOUCHING_S = 1.0  # for a rank to read every log of a large store
AFTERMATH_S = 10.0  # of a fault: promise 6 allows this long for recovery


class Excuses:
    def __init__(self, history, setup):
        self._history = history
        self._deliveries = history.deliveries
        self._setup = setup
        self.terms = Terms(history)

    def touched(self, operation):
        """Whether a fault fell on its own ranks or nodes, or on a link between them."""
        replica, span = operation.replica, (operation.began_s, operation.ended_s)
        all_nodes = {node.name for node in replica.world.nodes}
        return self.fault_among(replica, all_nodes, *span) and (  # which is quicker to rule out
            self.fault_among(replica, nodes_of(operation), *span)
        )

    def fault_among(self, replica, nodes, from_s, to_s):
        return self.fault_on(nodes | {rank.name for rank in replica.ranks}, from_s, to_s)

    def fault_on(self, hosts, from_s, to_s):
        """Whether in this time a fault among these hosts alone was under way, or lately over."""
        return from_s < self._history.calm_from_s and any(
            fault.hosts <= hosts and self._is_felt(fault, from_s, to_s)
            for fault in self._history.faults
        )

    def sick_drive_on(self, nodes, call):
        """During this call, or lately."""
        return any(
            fault.hosts <= nodes
            and fault.from_s <= call.ended_s
            and call.began_s < fault.to_s + AFTERMATH_S
            for fault in self._history.drive_faults
        )

    def _is_felt(self, fault, from_s, to_s):
        over_s = min(fault.to_s + AFTERMATH_S, self._history.calm_from_s)
        return fault.from_s <= to_s and from_s < over_s

    def lacks_witnesses(self, call):
        """Whether faults may have left it fewer than half of the machines to confirm a date."""
        replica, span = call.replica, (call.began_s, call.ended_s)
        nodes = {node.name for node in replica.world.nodes}
        ranks, away = {rank.name for rank in replica.ranks}, set()
        for fault in self._history.faults:
            if fault.hosts <= nodes | ranks and self._is_felt(fault, *span):
                may_be_cut_off = fault.to_s - fault.from_s > OVERDUE_S  # if it is a rank's own
                away |= fault.hosts & nodes or (nodes if may_be_cut_off else set())
        machines = len(nodes) + 1
        return machines - len(away) < max(machines / 2, 2)

    def doubt_s(self, call):
        """As `WrongClocks.doubt_s`. Any node's fault may leave an executor with only two votes."""
        if not self._history.clocks.errors_s():
            return 0.0
        replica, span = call.replica, (call.began_s, call.ended_s)
        nodes = {node.name for node in replica.world.nodes}
        has_three_votes = self._setup.has_three_votes and not self.fault_among(
            replica, nodes, *span
        )
        return self._history.clocks.doubt_s(call, has_three_votes)

    def may_have_ended(self, write, call):
        """For that call, whose store date may be ahead."""
        is_hidden = self.terms.earliest_end_s(write) < call.first.ended_s + self.doubt_s(call)
        return is_hidden or self.terms.may_have_ended(write, call.first.ended_s)

    def gone(self, whole, reader):
        """Whether the reader's node may have lacked this write, even for its exact key."""
        until_s, host = reader.first.ended_s, whole.delivery.node.host
        return whole.since_s < until_s and (
            self._damaged(whole, until_s)
            or self._revoked(whole, reader)
            or any(self.may_have_ended(write, reader) for write in _writes(whole))
            or (_expires(whole) and self.lacks_witnesses(reader))
            or (self._left_memory(whole, until_s) and not self._has_second(whole, reader))
            or (self._evicted(whole, until_s) and not self._is_retained(whole, reader))
            or (host in self._history.evicting_hosts and self._orphaned(whole, until_s))
            or self._deliveries.was_out_of_reach(host, reader.began_s, until_s)
            or self.withheld(host, whole.since_s, reader)
        )

    def withheld(self, host, written_s, reader):
        """After a reboot or a restore, a node serves no earlier write until a rank has vouched for
        it. That may be delayed by a fault of the reader's, by one that leaves no whole log in
        reach (K1200, K1352), and in a large store by the reading of many logs."""
        began_s, until_s = reader.began_s, reader.first.ended_s
        vouched_s = self._deliveries.withheld_until_s(host, written_s, until_s)
        if vouched_s < began_s:
            return False
        if vouched_s < until_s + VOUCHING_S and not self._setup.reads_all_logs_first:
            return True
        nodes = {node.name for node in reader.replica.world.nodes}
        ranks, troubled = {rank.name for rank in reader.replica.ranks}, set()
        for fault in self._history.faults:
            if fault.hosts <= nodes | ranks and self._is_felt(fault, began_s, until_s):
                troubled |= fault.hosts - {host}
        others = nodes - troubled - {host}
        has_witness = any(self._deliveries.was_whole(node, began_s, until_s) for node in others)
        return bool(troubled & ranks or (troubled and not has_witness))

    def lost(self, whole, reader):
        """The same for any other key, which needs the write's verdict too."""
        until_s = reader.first.ended_s
        return self.gone(whole, reader) or (
            whole.since_s < until_s and self._orphaned(whole, until_s)
        )

    def surely_gone(self, whole, at_s):
        return not self._setup.drives and self._left_memory(whole, at_s)

    def second_has_ended(self, whole, reader, from_s):
        """Whether the write outlived its node as a second copy, only to expire or be erased."""
        return any(
            self.terms.has_two_copies(write, reader)
            and self.may_have_ended(write, reader)
            and not self.terms.may_have_ended(write, from_s)
            for write in _writes(whole)
        )

    def _left_memory(self, whole, at_s):
        return whole.lost_s < at_s or (
            not self._setup.durable and whole.delivery.node.died_s < at_s
        )

    def hidden(self, whole, reader):
        """Whether this write may have lacked its verdict while the reader asked: because it was
        still in progress, or because of a fault. No other write may hide it."""
        until_s, delivery = reader.first.ended_s, whole.delivery
        return (
            whole.since_s < until_s
            and doubt_ended_s(delivery, self._setup.durable) > reader.began_s
            and reader not in delivery.shipment.operations
            and (
                _in_progress(whole, reader.began_s)
                or self._verdict_withheld(whole, until_s)
                or self._verdict_delayed(delivery, reader.began_s, until_s)
            )
        )

    def _verdict_delayed(self, delivery, from_s, to_s):
        """By a fault among its writer's ranks and its node."""
        return self.fault_among(delivery.shipment.replica, {delivery.node.host}, from_s, to_s)

    def _revoked(self, whole, reader):
        revoked = self._history.revoked
        subjects = (reader.first.completion.generation, *whole.delivery.shipment.operations)
        return any(each in revoked and revoked[each][0] < reader.first.ended_s for each in subjects)

    def _damaged(self, whole, until_s):
        """An executor's copy has the bytes of whichever write of the key it read."""
        damaged = [write for write, at_s in self._history.corrupted.items() if at_s < until_s]
        if operations := whole.delivery.shipment.operations:
            writes = (Write(operation, whole.position) for operation in operations)
            return any(write in damaged and write.verdict is not Verdict.FAILED for write in writes)
        return any(self._deliveries.is_of(whole, hash_of(write.key)) for write in damaged)

    def _orphaned(self, whole, until_s):
        """No timer drops a complete write. But without its verdict only its exact key finds it,
        and a full node may evict it."""
        delivery = whole.delivery
        if delivery.verdict_lost_s < until_s:
            return True
        ended_s = doubt_ended_s(delivery, self._setup.durable)
        return (
            min(ended_s, until_s) - whole.since_s >= VERDICT_PATIENCE_S
            and (ended_s > until_s or delivery.node.host in self._history.evicting_hosts)
            and self._verdict_withheld(whole, until_s)
        )

    def _verdict_withheld(self, whole, until_s):
        """Whether by then a fault had stopped every executor that could have told the node."""
        knowers = whole.delivery.shipment.knowers
        return all(self._stopped(each, at_s, whole, until_s) for each, at_s in knowers.items())

    def _stopped(self, executor, known_s, whole, until_s):
        delivery = whole.delivery
        path = {executor.host, delivery.node.host}
        faults = [fault for fault in self._history.faults if fault.hosts <= path]
        if executor.died_s < until_s and executor.killed:  # a successor is a knower of its own
            return True
        peers = {rank.name for rank in delivery.shipment.replica.ranks}
        spans = [(fault.from_s, min(fault.to_s, delivery.verdict_s)) for fault in faults]
        spans += [
            (f.from_s, min(f.to_s, known_s)) for f in self._history.faults if f.hosts <= peers
        ]
        return _covered_s(spans, whole.since_s, until_s) >= VERDICT_PATIENCE_S

    def _evicted(self, whole, until_s):
        """Counts all that its node was sent, or told to publish, from its first slice on."""
        host, from_s = whole.delivery.node.host, whole.delivery.began_s
        blocks = self._deliveries.unsettled_blocks(host, from_s, until_s)
        blocks += self._deliveries.copied_blocks(host, from_s, until_s)
        floor = FLOOR_SHARE * self._setup.capacity_blocks
        return host in self._history.evicting_hosts and (
            (blocks - 1 >= floor and self._may_be_full(host, until_s))
            or any(self.may_be_at_quota(write.operation, until_s) for write in _writes(whole))
        )

    def _may_be_full(self, host, at_s):
        """By all that it was ever sent."""
        blocks = self._deliveries.unsettled_blocks(host, -inf, at_s)
        blocks += self._deliveries.copied_blocks(host, -inf, at_s)
        return blocks >= FULL_SHARE * self._setup.capacity_blocks

    def may_be_at_quota(self, operation, at_s):
        """Its tenant's own blocks then give way, however new."""
        since_s, blocks = self._history.quotas.get(operation.tenant, (inf, 0))
        return since_s < at_s and blocks < sum(
            len(other.keys)
            for other in self._history.operations
            if other.kind is Kind.OFFLOAD
            and other.tenant == operation.tenant
            and other.began_s < at_s
        )

    def _is_retained(self, whole, reader):
        """Then no eviction excuses its miss. But a drive may have taken the promise over, and be
        sick now. And a backup may be older than the promise."""
        host, until_s = whole.delivery.node.host, reader.first.ended_s
        if self.sick_drive_on({host}, reader):
            return False
        times_s = (self.terms.retained_since_s(write, reader) for write in _writes(whole))
        return any(
            not any(since_s < at_s < until_s for at_s in self._deliveries.put_back_s[host])
            for since_s in times_s
            if since_s is not None
        )

    def _has_second(self, whole, reader):
        """Whether another rack must still have it: all has healed, and none has lost a block."""
        if reader.began_s < self._history.calm_from_s:
            return False
        if not any(self.terms.has_two_copies(write, reader) for write in _writes(whole)):
            return False
        racks = {node.name: node.rack or node.name for node in reader.replica.world.nodes}
        own = racks.get(whole.delivery.node.host)  # a stand-in has none
        forgetful = {racks.get(host, host) for host in self._deliveries.forgetful_hosts}
        return forgetful == {own} and not self._history.evicting_hosts


def _expires(whole):
    return any(life_s(write.operation) < inf for write in _writes(whole))


def _writes(whole):
    return [Write(operation, whole.position) for operation in whole.delivery.shipment.operations]


def _in_progress(whole, at_s):
    """Whether some executor had yet to learn its verdict, and no rank had reported it stored."""
    shipment = whole.delivery.shipment
    return max(shipment.knowers.values(), default=-inf) > at_s and not any(
        Write(operation, whole.position).stored and operation.first.ended_s < at_s
        for operation in shipment.operations
    )


def _covered_s(spans, from_s, to_s):
    """How much of this time lies in some span."""
    total_s = 0.0
    for start_s, end_s in sorted(spans):
        total_s += max(min(end_s, to_s) - max(start_s, from_s), 0)
        from_s = max(from_s, end_s)
    return total_s
