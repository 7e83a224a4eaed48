"""The fixed lists by which replicas have called a node. Pure: no I/O and no clock.

A command reaches only the nodes that it is given. So a node objects to one that leaves out a node
of any list whose blocks replicas may still ask for. That is every list but those that the command's
own has *replaced*, by staying in use after them.

The nodes of a replaced list may return with their blocks, or may be another store's. Only the
operator knows. So a ban that leaves them out is obeyed, but not confirmed until they are given up.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress

from msgspec import DecodeError, Struct, json

from kvpact.protocol.copies import Roster
from kvpact.protocol.revocations import store_id

MAX_LISTS = 16  # but for those that alone name a node
# A list replaces a later one, or one that it is a part of, only after so long. That one's replicas
# may just be restarting, or have closed their idle links.
TAKING_BACK_S = 600.0


class _List(Struct):
    number: int  # in the order in which they first came
    used_s: float  # 0 if only commands have named it
    nodes: list[str] = []  # none until a caller has told them
    own: str = ""
    is_given_up: bool = False  # until replicas use it again


class Lists:
    def __init__(self) -> None:
        self._lists: dict[bytes, _List] = {}  # by store
        self._in_use: set[bytes] = set()
        self.are_kept = False  # across restarts, which takes a directory or a drive
        self._save: Callable[[bytes], object] = lambda _: None

    def keep(self, saved: bytes, save: Callable[[bytes], object]) -> None:
        with suppress(DecodeError, ValueError):
            self._lists = json.decode(saved, type=dict[bytes, _List])
        self._save = save

    @property
    def used(self) -> list[bytes]:
        """The stores by which replicas have called."""
        return [store for store, each in self._lists.items() if each.used_s]

    def within(self, nodes: Sequence[str]) -> list[bytes]:
        """Those of them that have no other nodes than these."""
        return [store for store in self.used if set() < {*self.nodes_of(store)} <= {*nodes}]

    def nodes_of(self, store: bytes) -> list[str]:
        return self._lists[store].nodes if store in self._lists else []

    def own_address(self, store: bytes) -> str:
        return self._lists[store].own if store in self._lists else ""

    def position_in(self, store: bytes) -> int | None:
        nodes, own = self.nodes_of(store), self.own_address(store)
        return nodes.index(own) if own in nodes else None

    def note_use(self, stores: Collection[bytes], clock_s: float) -> None:
        """Of all the executors that are connected."""
        lists, used = self._lists, [self._list(store) for store in stores]
        is_new = any(each.is_given_up or not each.used_s for each in used)
        clock_s = max([clock_s, *(each.used_s + 1e-3 for each in lists.values())])
        for each in used:
            each.used_s, each.is_given_up = clock_s, False
        for store in sorted(lists, key=lambda s: (not lists[s].is_given_up, lists[s].used_s)):
            if (
                len(lists) > MAX_LISTS
                and store not in stores
                and not self._alone_names_a_node(store)
            ):
                del lists[store]
        if is_new or (len(lists) > 1 and self._in_use != set(stores)):
            self._save(json.encode(lists))
        self._in_use = set(stores)

    def note_command(self, store: bytes, nodes: Sequence[str]) -> None:
        """That has added to that store's log, which a later list may then take over."""
        if nodes and not self.nodes_of(store):
            self._list(store).nodes = list(nodes)
            self._save(json.encode(self._lists))

    def lacks(self, store: bytes) -> bool:
        return not self.own_address(store)

    def learn(self, nodes: list[str], own: int) -> bool:
        """True if that is news."""
        known = self._lists.get(store_id(",".join(nodes)))
        if not known or known.own or own >= len(nodes):
            return False
        known.nodes, known.own = nodes, nodes[own]
        self._save(json.encode(self._lists))
        return True

    def succeeded_by(self, store: bytes, others: Iterable[bytes]) -> list[bytes]:
        """The earlier lists of which it has at least half of the addresses. That includes those of
        which none is known, since their replicas were of a release that does not tell them."""
        new = self._lists[store]
        return [
            other
            for other in (others if self.are_kept else self._lists)
            if (old := self._lists.get(other, _List(-1, 0))).number < new.number
            and 2 * len({*old.nodes} & {*new.nodes}) >= len(old.nodes)
        ]

    @property
    def replaced(self) -> set[bytes]:
        return {old for old in self._lists for new in self._lists if self.is_replaced(old, new)}

    def rosters(self) -> dict[bytes, Roster]:
        """Of those that are known, and not given up. A replaced one may only be idle."""
        return {
            store: Roster(0, each.nodes, own)
            for store, each in self._lists.items()
            if (own := self.position_in(store)) is not None and not each.is_given_up
        }

    def is_replaced(self, store: bytes, by: bytes) -> bool:
        if not ((old := self._lists.get(store)) and (new := self._lists.get(by))):
            return False
        takes_back = new.number < old.number or {*new.nodes} < {*old.nodes}
        return new.used_s > old.used_s + TAKING_BACK_S * takes_back

    def beyond(self, store: bytes, nodes: Sequence[str]) -> list[str] | None:
        """A list for which a command to these nodes is not enough, if any. It is empty if its
        replicas are of a release that does not tell it."""
        for other in self.left_out(store, nodes):
            if not self.is_replaced(other, store):
                return self.nodes_of(other)
        return None

    def left_out(self, store: bytes, nodes: Sequence[str]) -> dict[bytes, tuple[str, ...]]:
        """The lists that such a command does not cover, each with the nodes that it lacks. An
        untold list is among them, with none."""
        given = set(nodes or self.nodes_of(store))
        return {
            other: lacked
            for other, each in self._lists.items()
            if other != store and each.used_s and not each.is_given_up
            if (lacked := tuple(sorted({*each.nodes} - given - {each.own}))) or not each.nodes
        }

    def give_up(self, stores: Collection[bytes]) -> None:
        for store in stores:
            self._lists[store].is_given_up = True
        if stores:
            self._save(json.encode(self._lists))

    def _alone_names_a_node(self, store: bytes) -> bool:
        """That may have blocks. Bans would pass over it if the list were forgotten."""
        awaited = {
            s: each for s, each in self._lists.items() if each.used_s and not each.is_given_up
        }
        if not (own := awaited.pop(store, None)):
            return False
        return bool({*own.nodes}.difference([own.own], *(each.nodes for each in awaited.values())))

    def _list(self, store: bytes) -> _List:
        number = max([each.number + 1 for each in self._lists.values()], default=0)
        return self._lists.setdefault(store, _List(number, 0))
