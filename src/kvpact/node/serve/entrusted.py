"""Verdicts that executors have left with this node, for nodes that they could not reach.

A replica may die at any moment, and a node may stay away for longer than any courier lives. So this
node saves such a verdict, and passes it on with no time limit. A verdict names only its offload,
so it harms no node that it is not meant for. In a store with a map it therefore goes to every node
that comes, since that may be the absent one at a new address.
"""

from collections.abc import Callable
from contextlib import suppress

from msgspec import DecodeError, Struct, msgpack

from kvpact.node.copy.chores import Chore
from kvpact.node.serve.context import Context
from kvpact.protocol import codes
from kvpact.protocol.messages import Answer, Settle
from kvpact.protocol.relays import Entrust

MAX_VERDICTS = 1024  # of one store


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
        self._is_saved = True

    def keep(self, saved: bytes, save: Callable[[bytes], object]) -> None:
        with suppress(DecodeError, UnicodeDecodeError):
            self._stores = msgpack.decode(saved, type=dict[bytes, _Store])
        self._save = save

    def add(self, store: bytes, request: Entrust) -> bool:
        """False if the node does not know the others of that store."""
        if not (layout := self._node.copying.layouts.get(store)):
            return False
        verdicts = self._stores.setdefault(store, _Store(set(layout.nodes))).verdicts
        verdict = verdicts.setdefault(request.tag, _Verdict(request.codes, set()))
        verdict.addresses |= set(request.addresses).intersection(layout.nodes)
        if len(verdicts) > MAX_VERDICTS:
            del verdicts[next(iter(verdicts))]
        self._is_saved = False
        return True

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
            for verdict in own.verdicts.values():
                verdict.addresses = verdict.addresses & nodes | come
                owed |= verdict.addresses
            for address in sorted(owed):
                if (store, address) not in self._telling:
                    self._telling.add((store, address))
                    copying.copier.chores.start(self._tell(store, own, address))
        self.save()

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
