"""All of a node's copying, as its loop and its links see it."""

from array import array
from collections import OrderedDict
from collections.abc import Callable, Sequence
from functools import partial
from math import inf

from kvpact.keys.identity import split_ids
from kvpact.net.links import ProtocolError
from kvpact.node.copy.chores import Chore
from kvpact.node.copy.copier import Copier, Manner
from kvpact.node.copy.ends import Ends
from kvpact.node.copy.layouts import Layout, Listed
from kvpact.node.copy.outcomes import IN_DOUBT, KEPT, SAVING, UNRETAINED
from kvpact.node.copy.pairs import Pairs
from kvpact.node.copy.pieces import count_writes
from kvpact.node.copy.receiver import Peer
from kvpact.node.copy.sender import Sender
from kvpact.node.copy.shelf import Write
from kvpact.node.memory.segment import Segment
from kvpact.protocol import codes
from kvpact.protocol.copies import AskOwed, Check, Copy, Parcel, Roster
from kvpact.protocol.messages import Answer, Settle
from kvpact.protocol.revocations import Log, store_id
from kvpact.timing import HEARTBEAT_S, OVERDUE_S, TICK_S

MAX_ORDERS = 8192  # for second copies, that are open on a node
MAX_HOT_COPIES = 8  # likewise. Later matches ask again for those that are dropped

_FOR_EXECUTORS = bytes.maketrans(bytes([IN_DOUBT, SAVING, UNRETAINED]), bytes([KEPT]) * 3)


class Copying:
    def __init__(self, ends: Ends, rack: Callable[[], str], log: Log) -> None:
        """`log` has the entries that are in force."""
        self.copier = Copier(ends)
        self.receiver = self.copier.receiver
        self.replaced: set[bytes] = set()  # fixed lists whose blocks nobody asks for any more
        self._rack, self._log = rack, log
        self.layouts: dict[bytes, Layout] = {}  # by store, like the next
        self._pairs: dict[bytes, Pairs] = {}  # only once the log says that there are any
        # By an offload's tag: the stores and addresses of the stand-ins that have copies of it.
        self._stand_ins = OrderedDict[bytes, dict[tuple[bytes, str], None]]()
        self._orders, self._shared_s = 0, -inf
        self._hot: set[tuple[int | None, bytes]] = set()  # under way: their places and blocks

    @property
    def is_refilling(self) -> bool:
        """As in `pairs.py`."""
        return self._log.has_pairs and any(each.is_refilling for each in self._all_pairs())

    def may_lack(self, block: bytes) -> bool:
        return self._log.has_pairs and any(each.may_lack(block) for each in self._all_pairs())

    @property
    def short_blocks(self) -> int:
        return sum([self._pairs[store].short_blocks for store in {*self._pairs} - self.replaced])

    def pairs_of(self, store: bytes) -> Pairs | None:
        if store not in self._pairs and store in self.layouts and self._log.has_pairs:
            self.copier.shelf.watch(self._used, self._changed)
            reach = partial(self._reach, store, is_urgent=False)
            self._pairs[store] = Pairs(self.copier, store, self.layouts[store], reach)
            self.copier.moves.sources.append(self._pairs[store].outlets)
        return self._pairs.get(store)

    def follow(self, store: bytes, layout: Layout, has_inherited: bool) -> None:
        if earlier := self.layouts.get(store):
            self.receiver.views.discard(earlier.view(earlier.own))
            if layout.shape(frozenset()) != earlier.shape(frozenset()):
                self.copier.moves.begin(layout.share != earlier.share, self.copier.loop.now)
        if layout.own in layout.nodes:
            self.receiver.views.add(layout.view(layout.own))
        self.layouts[store], self.receiver.map_version = layout, layout.version
        if pairs := self._pairs.get(store):
            pairs.follow(layout, has_inherited)
        self._share_quotas(self.copier.loop.now)

    def follow_list(self, store: bytes, roster: Roster) -> None:
        self.follow(store, Listed(store, roster.nodes, roster.own, self._rack()), True)

    def turn(self, now: float) -> None:
        if self._log.has_pairs and len(self._pairs) < len(self.layouts):
            self._all_pairs()
            self._shared_s = -inf
        self.copier.turn(now)
        if now >= self._shared_s + TICK_S:
            self._share_quotas(now)

    def _share_quotas(self, now: float) -> None:
        """A node of several lists has the largest of their parts."""
        self._shared_s, shares, paired = now, list[float](), list[float]()
        for store in self.layouts.keys() - self.replaced:
            shares.append((layout := self.layouts[store]).share * layout.quota_parts)
            own = self._pairs[store].share if store in self._pairs else layout.share
            paired += [] if own is None else [own * layout.quota_parts]
        # A node that has just started may have pairs before it knows its list.
        is_known = not self._log.has_pairs or len(self._pairs) == len(self.layouts) > 0
        paired_share = max(paired, default=1.0) if is_known and len(paired) == len(shares) else None
        is_moving = self.copier.moves.are_under_way(now)
        is_moving |= any(pairs.may_stand_in for pairs in self._pairs.values())
        tenants = self.copier.shelf.tenants
        tenants.follow_share(max(shares, default=1.0), paired_share, is_moving)
        lenders = [pairs for store, pairs in self._pairs.items() if store not in self.replaced]
        tenants.lend(lenders[0].borrowing.lent_bytes if len(lenders) == 1 else {})

    def _used(self, segments: list[Segment]) -> None:
        """They were published, read or found."""
        for segment in segments:
            if segment.origin.pair:
                self._changed(segment.ids, segment.stamps, segment.origin.pair)

    def _changed(self, blocks: Sequence[bytes], stamps: Sequence[int], pair: int) -> None:
        if not self.receiver.is_checking:  # or the two keepers would tell each other for ever
            for pairs in self._pairs.values():
                pairs.note(blocks, stamps, pair, self.receiver.is_moving_in)

    def answer(
        self, peer: Peer, store: bytes, request: Check | Parcel | Copy | Roster | AskOwed
    ) -> None:
        match request:
            case Check():
                peer.send(Answer(request.id, self.receiver.check(request)))
            case Parcel():
                self.receiver.announce(peer, request)
            case Copy():
                self._order(peer, store, request)
            case Roster() if store not in self.layouts:
                if request.own >= len(request.nodes) or store_id(",".join(request.nodes)) != store:
                    raise ProtocolError("a list that is not that of the link's store")
                self.follow_list(store, request)
            case AskOwed():
                pairs = self.pairs_of(store)
                owes = pairs is not None and pairs.owes(request)
                losses = (pairs.losses if pairs else 0).to_bytes(8)
                peer.send(Answer(request.id, codes.whole(codes.STAGED) * owes, losses))

    def pass_on(self, settle: Settle) -> None:
        """To second nodes that stand in for others. The one executor that knew may have died."""
        for store, address in self._stand_ins.pop(settle.tag, ()):
            if address in self.layouts[store].nodes:
                link = self._reach(store, address, is_urgent=True)
                link.opened.then(partial(link.tell, Settle(settle.tag, settle.codes)))

    def _note_stand_in(self, store: bytes, copy: Copy) -> None:
        pairs = self.pairs_of(store)
        if pairs and not pairs.is_keeper(copy.address, split_ids(copy.blocks), copy.pair):
            for tag in self.copier.shelf.doubted_tags(_writes(copy)):
                self._stand_ins.setdefault(tag, {})[store, copy.address] = None
                if len(self._stand_ins) > MAX_ORDERS:
                    self._stand_ins.popitem(last=False)

    def _all_pairs(self) -> list[Pairs]:
        return list(filter(None, map(self.pairs_of, self.layouts)))

    def _reach(self, store: bytes, address: str, is_urgent: bool) -> Sender:
        """A listed node is told its list first, since no executor may have done so."""
        sender, layout = self.copier.sender(store, address, is_urgent), self.layouts[store]
        if isinstance(layout, Listed) and not sender.introduction:
            sender.introduction = Roster(0, list(layout.nodes), layout.nodes.index(address))
        return sender

    def _order(self, peer: Peer, store: bytes, copy: Copy) -> None:
        """It calls no address but those of its store."""
        count, layout = count_writes(copy.blocks, copy.stamps), self.layouts.get(store)
        is_known = layout is not None and copy.address in layout.nodes
        if copy.place is not None:
            if (
                is_known
                and (key := (copy.place, copy.blocks)) not in self._hot
                and len(self._hot) < MAX_HOT_COPIES
            ):
                self._hot.add(key)
                self.copier.chores.start(self._copy_hot(store, copy))
        elif is_known and self._orders < MAX_ORDERS:
            self._orders += 1
            self.copier.chores.start(self._copy_to_second(peer, store, copy))
        else:
            code = codes.OVERLOADED if is_known else codes.NODE_UNHEALTHY
            peer.answer(Answer(copy.id, codes.whole(code) * count))

    def _copy_hot(self, store: bytes, copy: Copy) -> Chore[None]:
        """It is urgent, since its purpose is to relieve a link that has no time to spare."""
        taker = self._reach(store, copy.address, is_urgent=True)
        yield from self.copier.give(taker, _writes(copy), Manner(place=copy.place))
        self._hot.discard((copy.place, copy.blocks))

    def _for_executor(self, outcome: bytes, stamps: Sequence[int]) -> bytes:
        """A write that has expired meanwhile needs no copy."""
        pairs = list(zip(outcome.translate(_FOR_EXECUTORS), stamps, strict=True))
        failed = {stamp for code, stamp in pairs if code != KEPT}
        expired = failed and self.copier.shelf.expired_among(failed)
        return bytes(KEPT if stamp in expired else code for code, stamp in pairs)

    def _copy_to_second(self, peer: Peer, store: bytes, copy: Copy) -> Chore[None]:
        told, writes = 0, _writes(copy)

        def tell(outcome: bytes) -> None:
            nonlocal told
            if len(outcome) > told:
                if UNRETAINED in outcome[told:]:  # as `seconding.py` says
                    numbers = [n for n in range(told, len(outcome)) if outcome[n] == UNRETAINED]
                    self.copier.shelf.forgo_retention([writes[n] for n in numbers])
                stamps = copy.stamps[8 * told : 8 * len(outcome)]
                answers = self._for_executor(outcome[told:], array("Q", stamps))
                peer.answer(Answer(copy.id, answers, stamps, told))
                told = len(outcome)

        def watch() -> Chore[None]:
            """The executor cannot tell a slow second from a silent one."""
            yield HEARTBEAT_S
            while told < len(writes) and (left_s := copy.silence_s - taker.silent_s) > 0:
                if taker.silent_s < OVERDUE_S:
                    peer.answer(Answer(copy.id, start=told))
                yield min(max(left_s, TICK_S), HEARTBEAT_S)
            tell(codes.whole(codes.NODE_UNHEALTHY) * len(writes))

        taker = self._reach(store, copy.address, is_urgent=True)
        self.copier.chores.start(watch())
        if not (other := (yield taker.opened)):
            tell(codes.whole(codes.NODE_UNHEALTHY) * len(writes))
        elif other.process == self.copier.ends.process or "" != other.rack == self._rack():
            tell(codes.whole(codes.UNSUPPORTED) * len(writes))
        else:
            self.copier.shelf.pair_up(writes, copy.pair)
            self._note_stand_in(store, copy)
            tell((yield from self.copier.give(taker, writes, Manner(), tell)))
        self._orders -= 1


def _writes(copy: Copy) -> list[Write]:
    return list(zip(split_ids(copy.blocks), array("Q", copy.stamps), strict=True))
