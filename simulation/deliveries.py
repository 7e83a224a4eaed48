"""What the nodes were sent, as seen on their links: which write became complete where, and when
its verdict followed. A miss is excused only by what happened to that block on that node."""

from array import array
from collections import defaultdict
from dataclasses import dataclass, field
from math import inf

from msgspec import msgpack

from kvpact.keys.forms import hash_of
from kvpact.keys.identity import ID_BYTES
from kvpact.protocol import codes
from kvpact.protocol.copies import Load, Parcel
from kvpact.protocol.messages import PURPOSE, Answer, Claim, Hold, Put, Settle, Shed
from kvpact.protocol.stamps import first_stamp
from kvpact.protocol.vouching import Vouch

PUT_TAG, SETTLE_TAG, ANSWER_TAG = (kind.__struct_config__.tag for kind in (Put, Settle, Answer))
SHED_TAG, PARCEL_TAG, LOAD_TAG = (kind.__struct_config__.tag for kind in (Shed, Parcel, Load))
VOUCH_TAG = Vouch.__struct_config__.tag
KEEPING_TAGS = {kind.__struct_config__.tag for kind in (Put, Claim, Hold)}
PLACE_BYTES = 4  # the rest of a block's id is the same at every place


@dataclass(eq=False)
class Shipment:
    """One offload as the executors name it. It may be a wrong pair of calls, or their own copy."""

    replica: object
    knowers: dict  # the executors that had its name and its verdict, and since when
    sender: object = None  # the rank that was first to send a slice
    operations: list = field(default_factory=list)  # whose slices were sent under that name


@dataclass(eq=False)
class Delivery:
    """The part of a shipment that reached one run of one node."""

    shipment: Shipment
    node: object  # the process
    began_s: float = inf
    verdict_s: float = inf  # when it reached this run of the node, or a later one
    verdict_lost_s: float = inf  # when it went to a stand-in, or the node was put back before it
    shards: dict = field(default_factory=lambda: defaultdict(set))  # that were sent, by position


@dataclass(eq=False)
class Whole:
    """A write of which a node has had every slice."""

    delivery: Delivery
    position: int
    block: bytes
    since_s: float
    lost_s: float = inf  # when its node was put back to before it, or was a stand-in and ended


def doubt_ended_s(delivery, durable):
    """A data directory keeps complete writes in doubt through a kill."""
    return min(delivery.verdict_s, inf if durable else delivery.node.died_s)


class Deliveries:
    def __init__(self, clock, durable):
        self._durable = durable
        self.last_word_s = 0.0  # when any node last read a message that keeps a write alive
        self.too_late_s = defaultdict(list)  # by replica: when a node said that time would not do
        self.coded_slices = 0
        self._clock = clock
        self._shipments = {}  # by tag
        self._deliveries = defaultdict(dict)  # by node's host, and then by its process and tag
        self._runs = defaultdict(list)  # the same, by host and tag
        self._unanswered = {}  # puts, by the node's link and their id
        self._wholes = defaultdict(list)  # by id less its place, in the order they became whole
        self._by_write = defaultdict(list)  # by operation and position
        self.forgetful_hosts = set()  # that have lost blocks to a fault
        self.put_back_s = defaultdict(list)  # by host
        # By host: from each start without a seal, until a rank has vouched for its log.
        self._doubts_s = defaultdict(lambda: [[0.0, inf]])
        self._parcels = {}  # from other nodes, by link and id: their blocks, and from when to when
        self._detours = []  # the host whose address led to a stand-in, that one, and the span
        self._names = defaultdict(dict)  # ids less their place, by plain key or hash

    def sent(self, link, frame):
        if link.purpose != PURPOSE:
            return
        if frame.sums and frame.tag == PUT_TAG:
            tag, sender = msgpack.decode(frame.message, type=Put).offload.tag, link.process
            knowers, call = sender.offload_tagged(tag)
            shipment = self._shipments.setdefault(
                tag, Shipment(sender.rank.replica, knowers, sender.rank)
            )
            if call and call.operation not in shipment.operations:
                shipment.operations.append(call.operation)
        elif frame.tag == SHED_TAG and msgpack.decode(frame.message, type=Shed).for_deadline:
            self.too_late_s[link.other.process.rank.replica].append(self._clock.now)
        elif frame.tag == ANSWER_TAG and self._unanswered:
            answer = msgpack.decode(frame.message, type=Answer)
            if put := self._unanswered.pop((link, answer.id, answer.start), None):
                self._add(link.process, put, [code == codes.STORED for code in answer.codes])

    def read(self, link, frame):
        if link.purpose != PURPOSE:
            return
        self.coded_slices += sum(size < frame.slice_bytes for size in frame.sizes)
        if frame.tag in KEEPING_TAGS:
            self.last_word_s = self._clock.now
        if frame.sums and frame.tag == PUT_TAG:
            put = msgpack.decode(frame.message, type=Put)
            self._unanswered[link, put.id, put.start] = put
            delivery = self._delivery(link.process, put.offload.tag)
            delivery.began_s = min(delivery.began_s, self._clock.now)
            for position in _positions(put):
                delivery.shards[position].update(put.part.ranks)
        elif frame.tag == PARCEL_TAG:
            parcel = msgpack.decode(frame.message, type=Parcel)
            blocks = sum(len(piece.ids) for piece in parcel.pieces) // ID_BYTES
            self._parcels[link, parcel.id] = [blocks, self._clock.now, self._clock.now]
        elif frame.tag == VOUCH_TAG:
            for span in self._doubts_s[link.process.host]:
                span[1] = min(span[1], self._clock.now)
        elif frame.tag == LOAD_TAG:
            self._parcels[link, msgpack.decode(frame.message, type=Load).id][2] = self._clock.now
        elif frame.tag == SETTLE_TAG:
            tag = msgpack.decode(frame.message, type=Settle).tag
            if tag in self._shipments:
                self._delivery(link.process, tag)
                for delivery in self._runs[link.process.host, tag]:
                    delivery.verdict_s = min(delivery.verdict_s, self._clock.now)
                meant = (host for host, other, _, _ in self._detours if other == link.process.host)
                for delivery in (each for host in meant for each in self._runs[host, tag]):
                    if delivery.verdict_s == inf:
                        delivery.verdict_lost_s = min(delivery.verdict_lost_s, self._clock.now)

    def node_dies(self, node):
        """It may have made a write complete, and not lived to say so."""
        if not self._durable:
            self.forgetful_hosts.add(node.host)
        for (link, _, _), put in self._unanswered.items():
            if link.process is node and not link.closed:
                shards = self._delivery(node, put.offload.tag).shards
                ranks = put.offload.ranks
                self._add(node, put, [len(shards[at]) == ranks for at in _positions(put)])

    def node_put_back(self, host, to_s):
        """It has forgotten all that it was sent since then."""
        self.forgetful_hosts.add(host)
        self.put_back_s[host].append(now := self._clock.now)
        for whole in (whole for same in self._wholes.values() for whole in same):
            if whole.delivery.node.host == host and whole.since_s >= to_s:
                whole.lost_s = min(whole.lost_s, now)
        for delivery in self.on_host(host):
            if to_s <= delivery.verdict_s <= now:
                delivery.verdict_lost_s = min(delivery.verdict_lost_s, now)

    def seal_breaks(self, host):
        self._doubts_s[host].append([self._clock.now, inf])

    def was_whole(self, host, from_s, to_s):
        return not any(
            start_s <= to_s and from_s <= end_s for start_s, end_s in self._doubts_s[host]
        )

    def withheld_until_s(self, host, written_s, at_s):
        """If the node had to withhold a write of that time then, or else -inf."""
        spans = self._doubts_s[host]
        return max((to_s for from_s, to_s in spans if written_s <= from_s <= at_s), default=-inf)

    def address_leads_away(self, host, stand_in, seconds):
        self._detours.append((host, stand_in, self._clock.now, self._clock.now + seconds))

    def was_out_of_reach(self, host, from_s, to_s):
        """Whether a rank that asked for this node then may have been answered by another."""
        return any(
            host in hosts and start_s <= to_s and from_s <= end_s
            for *hosts, start_s, end_s in self._detours
        )

    def is_of(self, whole, key):
        return whole.block[PLACE_BYTES:] in self._names[key]

    def of(self, write):
        return self._by_write[write]

    def hosts_of(self, offload):
        """The nodes on which one of its writes became complete."""
        writes = (self._by_write[offload, position] for position in range(len(offload.keys)))
        return {whole.delivery.node.host for wholes in writes for whole in wholes}

    def of_key(self, key):
        """The writes of a plain key or a hash, under any identity and at any place."""
        return [whole for name in self._names[key] for whole in self._wholes[name]]

    def unsettled_blocks(self, host, from_s, to_s):
        """How many blocks the node was sent before this time, and had no verdict on as it began."""
        return sum(
            len(delivery.shards)
            for delivery in self.on_host(host)
            if delivery.began_s < to_s and doubt_ended_s(delivery, self._durable) > from_s
        )

    def copied_blocks(self, host, from_s, to_s):
        """How many other nodes were sending it in this time."""
        return sum(
            blocks
            for (link, _), (blocks, began_s, ended_s) in self._parcels.items()
            if link.process.host == host and began_s < to_s and ended_s >= from_s
        )

    def at_any_place(self, whole):
        return self._wholes[whole.block[PLACE_BYTES:]]

    def on_host(self, host):
        return self._deliveries[host].values()

    def lack_verdicts(self):
        """Whether any complete write still awaits its own."""
        wholes = (whole for same in self._wholes.values() for whole in same)
        return any(doubt_ended_s(whole.delivery, self._durable) == inf for whole in wholes)

    def verdict_is_lost(self, host, tag):
        """Whether the node never had it, and every executor that knew it was killed. Or it was
        confirmed by a stand-in, or by a node that was then put back."""
        if tag not in self._shipments:  # it is a second copy, whose tag has only the same start
            [tag] = [own for own in self._shipments if first_stamp(own) == first_stamp(tag)]
            if self.put_back_s[host] or self.was_out_of_reach(host, 0, inf):
                return True
        if any(delivery.verdict_lost_s < inf for delivery in self._runs[host, tag]):
            return True
        untold = all(delivery.verdict_s == inf for delivery in self._runs[host, tag])
        return untold and all(executor.killed for executor in self._shipments[tag].knowers)

    def _delivery(self, node, tag):
        deliveries = self._deliveries[node.host]
        if (node, tag) not in deliveries:
            deliveries[node, tag] = Delivery(self._shipments[tag], node)
            self._runs[node.host, tag].append(deliveries[node, tag])
        return deliveries[node, tag]

    def _add(self, node, put, complete):
        delivery = self._delivery(node, put.offload.tag)
        for index, position in enumerate(_positions(put)):
            if complete[index]:
                block = put.blocks[index * ID_BYTES : (index + 1) * ID_BYTES]
                whole = Whole(delivery, position, block, self._clock.now)
                self._wholes[block[PLACE_BYTES:]].append(whole)
                for operation in delivery.shipment.operations:
                    self._by_write[operation, position].append(whole)
                    self._names[hash_of(operation.keys[position])][block[PLACE_BYTES:]] = None


def _positions(put):
    return array("H", put.positions)
