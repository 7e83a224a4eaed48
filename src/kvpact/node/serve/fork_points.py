"""Keeps fork points known for as long as the runs behind them are stored.

A walk finds a run only by the fork point before it, whose block may be long gone. So the node with
the run's first block, its *head*, knows that fork point too, and marks it at its owner again and
again. Heads and marks are saved, and follow their places to new owners. So do the heads that
name twins (`twins.py`), each of which renews its mirror image.

A needless mark costs a walk some questions, so nothing here has to be exact.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from math import inf

from msgspec import DecodeError, msgpack

from kvpact.keys.identity import ID_BYTES
from kvpact.keys.seconds import pair_of
from kvpact.node.copy.chores import Chore
from kvpact.node.copy.layouts import Layout
from kvpact.node.serve.context import Context
from kvpact.node.serve.twins import names_twins
from kvpact.protocol.debts import names_of
from kvpact.protocol.messages import Id
from kvpact.protocol.relays import MAX_FORKS, Forks, Head
from kvpact.timing import SUBMIT_S, SWEEP_S

MAX_HEADS = 1 << 15  # about 6 MB
OWNER_GAP_S = 0.5  # between two nodes whose marks it renews, so that it never dials many at once
HEADS_PER_S = 2000  # that it renews
SAVED_BYTES_PER_S = 16 << 10  # drives wear

_Owner = Callable[[bytes], str]


class ForkPoints:
    def __init__(self, node: Context, on_mark: Callable[[bytes], None]) -> None:
        self._node, self._marks, self._on_mark = node, node.index.published.marks, on_mark
        self._heads = OrderedDict[bytes, None]()  # the last to be told of, or found stored, is last
        self._followed: dict[bytes, Layout] = {}  # by store
        self._save: Callable[[bytes], object] = lambda _: None
        self._is_saved, self._save_s, self._renew_s = True, -inf, -inf

    def keep(self, saved: bytes, save: Callable[[bytes], object]) -> None:
        with suppress(DecodeError):
            self.add(*msgpack.decode(saved, type=tuple[list[Head], list[Id]]))
        self._save, self._is_saved = save, True

    def add(self, heads: list[bytes], marks: list[bytes]) -> None:
        for block in marks:
            self._is_saved &= bool(self._marks.among([block]))
            self._marks.add(block)
            self._on_mark(block)
        for head in heads:
            self._is_saved &= head in self._heads
            self._meet(head)

    def save(self) -> None:
        if not self._is_saved:
            self._save(data := msgpack.encode((list(self._heads), list(self._marks))))
            self._is_saved, self._save_s = True, self._node.loop.now + len(data) / SAVED_BYTES_PER_S

    def follow(self) -> None:
        """Call it each tick, since a node that is drained may soon end."""
        copying = self._node.copying
        for store, layout in copying.layouts.items():
            earlier, self._followed[store] = self._followed.get(store, layout), layout
            if earlier is not layout and (self._heads or any(self._marks)):
                copying.copier.chores.start(self._hand_over(store, earlier, layout))

    def sweep(self, now: float) -> None:
        if now >= self._save_s:
            self.save()
        if self._heads and now >= self._renew_s:
            self._renew_s = inf
            self._node.copying.copier.chores.start(self._renew())

    def _meet(self, head: bytes) -> None:
        self._heads[head] = None
        self._heads.move_to_end(head)
        self._node.twins.add(head)
        if len(self._heads) > MAX_HEADS:
            self._node.twins.discard(self._heads.popitem(last=False)[0])

    def _hand_over(self, store: bytes, earlier: Layout, layout: Layout) -> Chore[None]:
        old_owner, owner = _owners(store, earlier), _owners(store, layout)
        by_owner = defaultdict[str, list[bytes]](list)
        for some in _in_parts([*self._heads, *self._marks]):
            for entry in some:
                if old_owner(entry) == earlier.own and owner(entry) != layout.own:
                    by_owner[owner(entry)].append(entry)
            yield SUBMIT_S
        for address, entries in by_owner.items():
            self._node.copying.copier.chores.start(self._give(store, address, entries))

    def _renew(self) -> Chore[None]:
        copying, by_owner = self._node.copying, defaultdict[tuple[bytes, str], set[bytes]](set)
        layouts = {s: each for s, each in copying.layouts.items() if s not in copying.replaced}
        owners = {store: _owners(store, layout) for store, layout in layouts.items()}
        for some in _in_parts(list(self._heads)):
            held = set(self._node.index.ids_named(names_of(head[:ID_BYTES] for head in some)))
            for head in [head for head in some if head[:ID_BYTES] in held]:
                self._meet(head)
                entry = head[ID_BYTES:] + (head[:ID_BYTES] if names_twins(head) else b"")
                for store, owner in owners.items():
                    by_owner[store, owner(entry)].add(entry)
            yield len(some) / HEADS_PER_S
        for (store, address), entries in by_owner.items():
            if address != layouts[store].own:
                copying.copier.chores.start(self._give(store, address, sorted(entries)))
                yield OWNER_GAP_S
                continue
            for some in _in_parts(sorted(entries)):
                self.add(*_heads_and_marks(some))
                yield SUBMIT_S
        self._renew_s = self._node.loop.now + SWEEP_S

    def _give(self, store: bytes, address: str, entries: list[bytes]) -> Chore[None]:
        """Heads and marks alike."""
        sender = self._node.copying.copier.sender(store, address)
        if (yield sender.opened):
            for some in _in_parts(entries):
                yield sender.ask(Forks(0, *_heads_and_marks(some)))


def _heads_and_marks(entries: list[bytes]) -> tuple[list[bytes], list[bytes]]:
    return [e for e in entries if len(e) > ID_BYTES], [e for e in entries if len(e) == ID_BYTES]


def _owners(store: bytes, layout: Layout) -> _Owner:
    pair, of_key = pair_of(store, is_placed=True), cache(lambda key: layout.keepers(key, ())[0])
    return lambda entry: of_key(layout.key(entry[:ID_BYTES], pair))


def _in_parts(entries: list[bytes]) -> list[list[bytes]]:
    return [entries[at : at + MAX_FORKS] for at in range(0, len(entries), MAX_FORKS)]
