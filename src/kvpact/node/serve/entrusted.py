"""Verdicts that executors have left with this node, for nodes that they could not reach.

A replica may die at any moment, and a node may stay away for longer than any courier lives. So this
node saves such a verdict, and passes it on with no time limit. A verdict names only its offload,
so it harms no node that it is not meant for. In a store with a map it therefore goes to every node
that comes, since that may be the absent one at a new address. A node that is drained leaves its
verdicts with another.

A verdict is never dropped while a node, present or absent, has yet to confirm it.
"""

from collections.abc import Callable
from contextlib import suppress
from math import inf

from msgspec import DecodeError, Struct, msgpack

from kvpact.node.copy.chores import Chore
from kvpact.node.serve.channel import Channel
from kvpact.node.serve.context import Context
from kvpact.protocol import codes
from kvpact.protocol.messages import Answer, Settle
from kvpact.protocol.relays import Entrust
from kvpact.timing import HEARTBEAT_S

MAX_VERDICTS = 1024  # of one store, but for those that are owed
MOST_OWED = 1 << 16  # further ones are refused, and stay with their executors
MOST_HEIRS = 32  # that a node which is drained tries


class _Verdict(Struct, array_like=True):
    codes: bytes
    addresses: set[str]  # that have yet to confirm it
    givers: set[str] = set()  # that have passed its writes on to others


class _Store(Struct, array_like=True):
    nodes: set[str]  # as last seen
    verdicts: dict[bytes, _Verdict] = {}  # by tag, the oldest first


class Entrusted:
    def __init__(self, node: Context) -> None:
        self._node = node
        self._stores: dict[bytes, _Store] = {}
        self._telling: set[tuple[bytes, str]] = set()
        self._save: Callable[[bytes], object] = lambda _: None
        self._is_saving: Callable[[], bool] = bool
        self._is_saved = True
        self._unsaved, self._saving = set[bytes](), set[bytes]()  # the tags of new verdicts
        self._bequeathed: dict[bytes, int] = {}  # by tag: the map by which another node took it
        self._bequeath_s = -inf

    def keep(
        self, saved: bytes, save: Callable[[bytes], object], is_saving: Callable[[], bool] = bool
    ) -> None:
        with suppress(DecodeError, UnicodeDecodeError):
            self._stores = msgpack.decode(saved, type=dict[bytes, _Store])
        self._save, self._is_saving = save, is_saving

    def add(self, store: bytes, request: Entrust) -> bool:
        """False if the node does not know the others of that store, or has no room."""
        if not (layout := self._node.copying.layouts.get(store)):
            return False
        verdicts = self._stores.setdefault(store, _Store(set(layout.nodes))).verdicts
        if request.tag not in verdicts:
            if len(verdicts) >= MOST_OWED:
                return False
            self._unsaved.add(request.tag)
        verdict = verdicts.setdefault(request.tag, _Verdict(request.codes, set()))
        verdict.addresses |= {
            a for a in request.addresses if a in layout.nodes or a in layout.absent
        }
        self._is_saved = False
        return True

    def confirm(self, channel: Channel, request: Entrust, is_kept: bool, may_wait: bool) -> bool:
        """An `Attempt`. Whoever is not told that the verdict is saved asks again."""
        is_unsaved = request.tag in self._unsaved or request.tag in self._saving
        if is_unsaved and may_wait:
            return False
        code = codes.NODE_UNHEALTHY if is_kept else codes.UNSUPPORTED
        channel.answer(Answer(request.id, codes.whole(code) if is_unsaved or not is_kept else b""))
        return True

    def tick(self) -> None:
        if self._unsaved and not self._saving:
            self._saving, self._unsaved = self._unsaved, set()
            self.save()
        if self._saving and not self._is_saving():
            self._saving, self._node.settled = set(), True
        copying = self._node.copying
        for store, own in self._stores.items():
            if self._node.loop.now >= self._bequeath_s and self._to_bequeath(store, own):
                self._bequeath_s = inf
                copying.copier.chores.start(self._bequeath(store, own))

    def save(self) -> None:
        if not self._is_saved:
            self._save(msgpack.encode(self._stores))
            self._is_saved = True

    def sweep(self) -> None:
        copying = self._node.copying
        for store, own in self._stores.items():
            if not (layout := copying.layouts.get(store)) or store in copying.replaced:
                continue
            nodes, owed = set(layout.nodes), set[str]()
            self._is_saved &= nodes == own.nodes
            come, own.nodes = nodes - own.nodes, nodes
            known = nodes.union(layout.absent)
            for tag, verdict in list(own.verdicts.items()):
                verdict.addresses = verdict.addresses & known | come
                owed |= verdict.addresses
                if not verdict.addresses and len(own.verdicts) > MAX_VERDICTS:
                    del own.verdicts[tag]
                    self._bequeathed.pop(tag, None)
                    self._is_saved = False
            for address in sorted(owed & nodes):
                if (store, address) not in self._telling:
                    self._telling.add((store, address))
                    copying.copier.chores.start(self._tell(store, own, address))
        self.save()

    def _to_bequeath(self, store: bytes, own: _Store) -> dict[bytes, _Verdict]:
        """All go again with each map, since their heir may be drained too."""
        if not ((layout := self._node.copying.layouts.get(store)) and layout.is_leaving):
            return {}
        return {t: v for t, v in own.verdicts.items() if self._bequeathed.get(t) != layout.version}

    def _bequeath(self, store: bytes, own: _Store) -> Chore[None]:
        """One more node is asked each heartbeat, since a silent one would outlast the drain."""
        copying = self._node.copying
        layout, asked = copying.layouts[store], set[str]()
        for key in range(0, layout.key_count, layout.key_count // MOST_HEIRS + 1):
            if copying.layouts[store] is not layout:
                break
            heir = layout.keepers(key, ())[0]
            if heir not in (layout.own, *asked) and self._to_bequeath(store, own):
                asked.add(heir)
                copying.copier.chores.start(self._entrust(store, own, heir, layout.version))
                yield HEARTBEAT_S
        self._bequeath_s = self._node.loop.now + HEARTBEAT_S

    def _entrust(self, store: bytes, own: _Store, heir: str, map_version: int) -> Chore[None]:
        sender = self._node.copying.copier.sender(store, heir)
        if (yield sender.opened):
            replies = {
                tag: sender.ask(Entrust(0, tag, verdict.codes, sorted(verdict.addresses)))
                for tag, verdict in self._to_bequeath(store, own).items()
            }
            for tag, reply in replies.items():
                if isinstance(answer := (yield reply), Answer) and not answer.codes:
                    self._bequeathed[tag] = map_version

    def _tell(self, store: bytes, own: _Store, address: str) -> Chore[None]:
        for tag, verdict in list(own.verdicts.items()):
            if address not in verdict.addresses:
                continue
            answer = yield from self._settle(store, address, Settle(tag, verdict.codes))
            if not isinstance(answer, Answer):
                break
            if codes.MOVED in answer.codes and address not in verdict.givers:
                verdict.givers.add(address)
                verdict.addresses |= own.nodes
            verdict.addresses.discard(address)
            if not (verdict.addresses or self._node.member):
                own.verdicts.pop(tag, None)
            self._is_saved = False
        self._telling.remove((store, address))

    def _settle(self, store: bytes, address: str, request: Settle) -> Chore[object]:
        copying = self._node.copying
        if address == copying.layouts[store].own:
            self._node.index.settle(request.tag, request.codes)
            self._node.settled = True
            return Answer(0)
        yield (sender := copying.copier.sender(store, address)).opened
        return (yield sender.ask(request))
