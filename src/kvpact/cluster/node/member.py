"""A node's part in a store in etcd. All of it runs on the node's loop, and `rounds` feeds it.

It serves by the latest map that it has heard of, from etcd, from other nodes or from its own last
process. It needs etcd for nothing but changes of the map.

One thing must be current, and that is the log: a node that was down, or whose directory is an old
copy, may hold revoked blocks. So it serves none until it has merged the log of etcd, or else those
of most of its map's nodes.
"""

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from math import inf
from typing import NamedTuple

from msgspec import Struct, json, structs

from kvpact.cluster.errands import Errand, Errands, Question
from kvpact.cluster.map.differences import RecentMaps
from kvpact.cluster.map.registry import Record, is_large, read_record
from kvpact.cluster.map.relocations import Relocations
from kvpact.cluster.map.silences import Finding
from kvpact.cluster.map.storemap import MapId, StoreMap, Volume, decode_map, names
from kvpact.cluster.node.followers import Followers
from kvpact.cluster.node.handover import Giver, Ranges, answer_hand
from kvpact.cluster.node.layout import Mapped
from kvpact.cluster.node.lost import lost_nodes
from kvpact.cluster.node.probes import Probes
from kvpact.cluster.node.weight import Choice, earlier_in, most_bytes
from kvpact.cluster.timing import (
    ALIVE_TTL_S,
    CALL_TIMEOUT_S,
    PARTING_S,
    PATIENCE_S,
    ROUND_S,
    UNPOLLED_S,
)
from kvpact.net.links import REFUSED, Network, ProtocolError, Refusal
from kvpact.node.copy.service import Copying
from kvpact.node.serve.logs import Logs
from kvpact.node.serve.member import Asker
from kvpact.protocol.copies import Hand
from kvpact.protocol.messages import (
    OF_ANOTHER_STORE,
    WITHOUT_ETCD,
    AskLog,
    AskMap,
    LogPage,
    MapNews,
    Relocation,
)
from kvpact.protocol.revocations import Log, split_entries
from kvpact.protocol.version import LEVEL, TERMS_LEVEL
from kvpact.timing import HEARTBEAT_S, TICK_S

PEERS_ASKED = 4  # for their maps and logs, about once a second while etcd is away
PEERS_TRIED = 32  # by a node that starts, if none of those answers
MOST_PEERS_ASKED = 256  # at a time, by a node that starts meanwhile


class View(NamedTuple):
    """A member at one instant, for its rounds."""

    record: Record
    map: StoreMap | None
    packed_map: bytes
    latest: MapId  # of that map, or a later one that it has heard of
    log_sum: bytes
    log_count: int
    is_polled: bool = False  # lately, by an editor with the same map and log
    is_caught_up: bool = True
    has_relocated: bool = False  # so ranks may have used it, whatever the map says
    lost: tuple[Volume, ...] = ()  # as in `lost.py`


class Member:
    def __init__(
        self,
        network: Network,
        store_id: bytes,
        record: Record,
        logs: Logs,
        copying: Copying,
        packed_map: bytes = b"",
        seeds: Sequence[str] = (),
    ) -> None:
        """`packed_map` is the last one of an earlier process. Without one, and without etcd, it
        asks the `seeds`."""
        self.etcd_trouble = "etcd has not answered yet"
        self._loop, self._rng = network.loop, network.rng
        record = structs.replace(record, started_s=network.date(), is_weighed=False)
        self._store_id, self._record, self._logs, self._seeds = store_id, record, logs, seeds
        self._errands, self._followers = Errands(network, store_id), Followers(self._news)
        self._ranges = ranges = Ranges(record.volume)
        self._giver = Giver(store_id, ranges, copying)
        self._copying = copying
        self._packed_map, self._map_id, self._latest = b"", MapId(), MapId()
        self._packed_record = json.encode(record)  # as of its last round
        self._started_s, self._etcd_s = self._loop.now, -inf  # and when etcd last answered
        self._has_etcds_log = self._has_tried_peers = self._is_caught_up = False
        self._merged_from: set[str] = set()  # addresses
        self._asking: set[str] = set()
        self._probes = Probes(network, self._errands, self._question, self._read_answer)
        self._recent = RecentMaps()
        self._polled_s = -inf
        self._agreed_s: dict[Asker, float] = {}  # when each editor last knew what the node knows
        self._addresses: Collection[str] = ()  # of the members
        self._is_idle = False  # as of the last turn
        self._was_in = self._is_out = False  # by a map that was current; and as drained
        self._out_s = inf
        self._has_chosen = False  # a weight
        self._relocations: Relocations | None = None
        self._has_relocated = False  # it has told others of an address that the map lacks
        self._lost: tuple[Volume, ...] = ()
        self._hear_map(packed_map)
        self._was_in = False
        self._errands.start(self._consult_peers())

    @property
    def log(self) -> Log:
        return self._logs.of(self._store_id)

    @property
    def record(self) -> Record:
        return self._record

    # For the node.

    @property
    def node_id(self) -> bytes:
        return bytes.fromhex(self.name) if self._record.volume.has_directory else b""

    @property
    def name(self) -> str:
        return self._record.volume.name

    @property
    def map_version(self) -> int:
        return self._map_id.version

    @property
    def obstacle(self) -> str:
        if not self._is_caught_up:
            return f"it awaits the map and the log of revocations: {self.etcd_trouble or 'soon'}"
        if self._is_out and not self._was_in:
            address = self._record.volume.address
            return f"it was drained; `kvpact drain --undo {address}` lets it join again"
        return ""

    @property
    def absence(self) -> str:
        current, own = self._ranges.map, self._record.volume
        if current and own.name in names(current.drained):
            return "it is being drained"
        return "" if current and own in current.members else f"the map lacks it at {own.address}"

    @property
    def trouble(self) -> str:
        is_cut_off = self.etcd_trouble and not self._is_in_touch
        return self.obstacle or (WITHOUT_ETCD + self.etcd_trouble if is_cut_off else "")

    @property
    def is_handing_over(self) -> bool:
        return self._ranges.is_member and self._is_caught_up and not self._is_idle

    @property
    def is_parting(self) -> bool:
        return self._was_in and self._is_out

    @property
    def has_left(self) -> bool:
        """Only the process that was drained ends, so that a supervisor's next one stays up."""
        return self._was_in and self._loop.now > self._out_s + PARTING_S

    def admits(self, origin: int) -> bool:
        """Whether the caller's map may be of this store, and not of a namesake in another etcd."""
        return not origin or self._map_id.origin in (0, origin)

    def elsewhere(self, blocks: list[bytes]) -> Collection[bytes]:
        ranges = self._ranges
        if self._has_relocated and (displaced := ranges.displaced):
            return ranges.elsewhere(blocks) | {b for b in blocks if ranges.of(b) in displaced}
        return ranges.elsewhere(blocks)

    def has_passed_on(self, tag: bytes) -> bool:
        return self._giver.has_passed_on(tag)

    def answer(self, asker: Asker, request: Struct) -> None:
        if isinstance(request, AskMap):
            if (known := MapId.unpack(request.known_map_id)).follows(self._latest):
                self._latest = known
            self._hear_relocations(request.known_map_id, request.relocations)
            if request.editor:
                self._hear_poll(asker, request, known)
                asker.send(self._news(request))
            else:
                self._followers.ask(asker, request)
        elif isinstance(request, Hand):
            asker.send(answer_hand(self._ranges, request))
        else:
            raise ProtocolError("a request that no node answers")

    def forget(self, asker: Asker) -> None:
        self._followers.forget(asker)
        self._agreed_s.pop(asker, None)

    def turn(self, now: float) -> float:
        self._errands.turn()
        self._followers.turn(self._map_id, now)
        self._is_idle = self._giver.is_idle
        return HEARTBEAT_S if self._is_idle else TICK_S

    # For its rounds.

    def view(self) -> View:
        report = self._giver.report()
        record = structs.replace(
            self._record, report=report, has_read_log=self._has_etcds_log, level=LEVEL
        )
        # A rack counts only once an upgrade is finished. A store with no map yet needs none.
        if self._ranges.map and self._logs.level.in_force < TERMS_LEVEL:
            record = structs.replace(record, rack="")
        self._packed_record = json.encode(record)
        log, current = self.log, self._ranges.map
        is_polled = self._loop.now < max(self._agreed_s.values(), default=-inf) + UNPOLLED_S
        return View(
            *(record, current, self._packed_map, self._latest, log.sum, len(log.entries)),
            *(is_polled, self._is_caught_up, self._has_relocated, self._lost),
        )

    def hear_etcd(self, current: StoreMap | None, packed_map: bytes, entries: list[bytes]) -> None:
        """`entries` are all that etcd's log has and the node's may lack."""
        self._etcd_s, self.etcd_trouble = self._loop.now, ""
        self._has_etcds_log |= self._merge(entries)
        if current and (current.id > self._map_id or current.id.origin != self._map_id.origin):
            self._adopt(current, packed_map)
        elif current and current.id == self._map_id:
            self._was_in |= self._record.volume.name in names(current.members)
        self._check_caught_up()

    def weigh(self, choice: Choice) -> None:
        self._has_chosen = True
        self._become(capacity_bytes=choice.weight)
        self._record = structs.replace(self._record, is_weighed=choice.is_final)

    def rename(self, name: str) -> None:
        """It is then a newcomer that has other nodes' blocks, and hands those over as usual."""
        self._become(name=name)
        self._record = structs.replace(self._record, formerly="")
        self._was_in = self._has_relocated = False
        if current := self._ranges.map:
            self._adopt(current, self._packed_map)

    def _become(self, **changes: object) -> None:
        self._ranges.node = volume = structs.replace(self._record.volume, **changes)
        self._record = structs.replace(self._record, volume=volume)

    def probe(self, addresses: Collection[str], is_polling: bool) -> Mapping[str, Finding]:
        return self._probes.keep(addresses, is_polling)

    # The map and the log.

    @property
    def _is_in_touch(self) -> bool:
        return self._loop.now < self._news_s + ALIVE_TTL_S

    @property
    def _news_s(self) -> float:
        return max(self._etcd_s, self._polled_s)

    def _news(self, question: AskMap) -> MapNews:
        packed = difference = b""
        if self._map_id.follows(known := MapId.unpack(question.known_map_id)):
            difference = self._recent.difference_from(known) if question.takes_difference else b""
            packed = b"" if difference else self._packed_map
        return MapNews(
            self._is_in_touch,
            self._map_id.pack(),
            packed,
            self._packed_record,
            difference,
            self._known_relocations(),
        )

    def _hear_relocations(self, map_id: bytes, heard: Sequence[Relocation]) -> None:
        if heard and self._relocations and map_id == self._map_id.pack():
            self._relocations.merge(heard)

    def _known_relocations(self) -> tuple[Relocation, ...]:
        if not (known := self._relocations):
            return ()
        known.note_etcd(self._is_in_touch, self._loop.now)
        if not self._is_in_touch and self._ranges.displaced and self._is_caught_up:
            own = self._record
            known.merge([Relocation(own.volume.name, own.volume.address, own.started_s)])
            self._has_relocated = True
        return known.all

    def _hear_map(self, packed_map: bytes) -> None:
        with suppress(ValueError):
            if packed_map and (heard := decode_map(packed_map)).id.follows(self._map_id):
                self._adopt(heard, packed_map)

    def _adopt(self, current: StoreMap, packed_map: bytes) -> None:
        if not self._latest.follows(current.id):
            self._latest = current.id
        self._map_id, self._packed_map = current.id, packed_map
        self._lost = lost_nodes(self._ranges.map, current, self._lost)
        # An editor may let it in before it has read etcd, and a weight that has risen stays.
        if not self._has_chosen and (earlier := earlier_in(current, self._record.volume).weight):
            self._become(capacity_bytes=min(earlier, most_bytes(self._record)))
        owned, own = self._ranges.owned, self._record.volume
        self._ranges.follow(current)
        layout = Mapped(current, own.name, own.address, self._ranges.owned)
        self._copying.follow(self._store_id, layout, not self._ranges.owned <= owned)
        self._recent.add(current)
        self._relocations = (self._relocations or Relocations(current)).follow(current)
        self._addresses = frozenset(current.nodes)
        with suppress(OSError):  # `kvpact status` then shows that its upgrade is not finished
            self._logs.level.presume(current.first_level)
        name = self._record.volume.name
        self._was_in |= name in names((*current.members, *current.absent))
        self._is_out = name in names(current.drained) - names((*current.members, *current.absent))
        self._out_s = min(self._out_s, self._loop.now) if self._is_out else inf

    def _merge(self, entries: list[bytes]) -> bool:
        """Whether they are in force, which they are even if the disk has refused them."""
        return self._logs.add(self._store_id, entries) or self._logs.are_in_force(entries)

    def _check_caught_up(self) -> None:
        """etcd may just have been restored, so a node that has its log tries its peers too."""
        if self._is_caught_up or (current := self._ranges.map) is None:
            return
        own = self._record.volume
        peers = {m.address for m in current.members if m.name != own.name} - {own.address}
        has_most = 2 * (len(peers & self._merged_from) + 1) > len(peers) + 1
        has_most &= self._loop.now > self._started_s + PATIENCE_S
        if has_most or (self._has_etcds_log and (self._merged_from or self._has_tried_peers)):
            self._is_caught_up = True
            self._copying.copier.chores.start(self._giver.run())

    # Its questions to other nodes.

    def _consult_peers(self) -> Errand[None]:
        """While it starts, and while etcd is away or slow."""
        tries = [PEERS_ASKED, PEERS_TRIED]
        while True:
            self._has_tried_peers = not (tries or self._asking)
            self._check_caught_up()
            now, current = self._loop.now, self._ranges.map
            due_s = self._news_s + (UNPOLLED_S if is_large(current) else CALL_TIMEOUT_S)
            if self._is_caught_up and now < due_s:
                yield due_s - now
                continue
            peers = {*(current.nodes if current else ()), *self._seeds} - self._asking
            peers.discard(self._record.volume.address)
            count = 1 if is_large(current) else PEERS_ASKED
            if not self._is_caught_up and self._has_etcds_log and current:
                # One answer will do, and a whole fleet may be starting.
                count = 0 if self._asking else tries.pop(0)
            elif not self._is_caught_up:
                peers -= self._merged_from
                needs_most = now > self._started_s + PATIENCE_S - CALL_TIMEOUT_S
                count = MOST_PEERS_ASKED if needs_most else count
            for address in self._rng.sample(sorted(peers), min(len(peers), count)) if count else ():
                self._asking.add(address)
                self._errands.start(self._consult(address))
            yield CALL_TIMEOUT_S if self._is_caught_up else ROUND_S / 4

    def _consult(self, address: str, wants_log: bool = True) -> Errand[None]:
        question = AskMap(self._map_id.pack(), relocations=self._known_relocations())
        news = yield Question(address, question)
        if isinstance(news, MapNews):
            self._hear_map(news.packed_map)
            self._hear_relocations(news.map_id, news.relocations)
            wants_log &= self.admits(MapId.unpack(news.map_id).origin)
            if wants_log and (yield from self._merge_log_of(address)) and self._counts(news):
                self._merged_from.add(address)
        self._asking.discard(address)
        self._check_caught_up()

    def _counts(self, news: MapNews) -> bool:
        """A peer that has started empty may have forgotten the log. That matters only to a node
        with blocks from before."""
        peer, current = finding_of(news).record, self._ranges.map
        if not self._record.volume.has_directory:
            return True
        if peer is None or current is None:
            return False
        is_member = peer.volume.name in names(current.members)
        return peer.has_read_log or (peer.volume.has_directory and is_member)

    def _merge_log_of(self, address: str) -> Errand[bool]:
        skip = 0
        while isinstance(page := (yield Question(address, AskLog(1, self.log.sum, skip))), LogPage):
            try:
                entries = split_entries(page.entries)
            except ValueError:
                break
            if not self._merge(entries):
                break
            skip += len(entries)
            if not entries or skip >= page.total:
                return True
        return False

    # Probes and polls.

    def _question(self, is_poll: bool) -> AskMap:
        speaks_for_etcd = is_poll and self._loop.now < self._etcd_s + UNPOLLED_S
        editor = self._record.volume.address if speaks_for_etcd else ""
        return AskMap(self._map_id.pack(), editor, self.log.sum)

    def _read_answer(self, answer: object) -> Finding:
        if isinstance(answer, MapNews):
            if not self.admits((map_id := MapId.unpack(answer.map_id)).origin):
                return Finding(refused=True)
            if map_id.follows(self._map_id):
                self._hear_map(answer.packed_map)
        return finding_of(answer)

    def _hear_poll(self, asker: Asker, poll: AskMap, known: MapId) -> None:
        """It spares the node a visit to etcd only if it shows that the two have nothing to tell
        each other. An editor that is no member may be of a drill, with a copy of etcd."""
        if poll.editor not in self._addresses or known.origin != self._map_id.origin:
            return
        self._polled_s = self._loop.now
        if poll.log_sum == self.log.sum and known == self._latest:
            self._agreed_s[asker] = self._loop.now
        if known.follows(self._map_id) and poll.editor not in self._asking:
            self._asking.add(poll.editor)
            self._errands.start(self._consult(poll.editor, wants_log=False))


def finding_of(answer: object) -> Finding:
    """A reset is no refusal: a proxy gives one for a broken link too."""
    if isinstance(answer, MapNews):
        with suppress(ValueError):
            return Finding(read_record(answer.record), in_touch=answer.in_touch)
    is_foreign = isinstance(answer, Refusal) and answer.reason == OF_ANOTHER_STORE
    return Finding(refused=is_foreign or answer == REFUSED)
