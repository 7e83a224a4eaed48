"""Sees to it that an offload's nodes get its verdict, whatever becomes of this executor.

A node serves a complete write only once it has the verdict. So every rank gives the verdict to the
nodes itself, and owes it until they acknowledge it, with no time limit.

An offload is entered in a table in shared memory before its first slice is sent, and its verdict
before anybody hears of that from this rank. A successor finds there what it has yet to tell the
nodes. After the last executor, a courier does the telling. If a node cannot be reached, `stored` is
also left with another, since the whole machine may die.

In a store with a map, the writes may no longer be at the addresses that they were sent to. Whenever
that cannot be ruled out, `stored` is owed to all nodes. It names only its offload, so it harms no
other. That is so if a node has left or changed its address, if it says that it has passed the
writes on, and if the offload is a predecessor's, who alone knew which nodes had those addresses.
For COURIER_S it is then given to each node that comes into the store too.

A withdrawal is owed in the same way, but to all nodes, since nothing notes where copies are.
"""

from array import array
from collections.abc import Callable
from itertools import chain
from math import inf

from msgspec import Struct, field, msgpack

from kvpact.backends.base import Notice
from kvpact.backends.task import Task
from kvpact.executor.transfer.log_exchange import withdrawal_entry
from kvpact.executor.transfer.nodes import Nodes
from kvpact.executor.transfer.trustees import Trustees
from kvpact.ipc.table import Table
from kvpact.keys.chains import owner
from kvpact.keys.identity import ID_BYTES
from kvpact.net.links import EventLoop
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload
from kvpact.timing import CLOSING_S, COURIER_S

_SOME_NODE = ""  # stands for those of a map that only a predecessor has seen


class _Entry(Struct, array_like=True, gc=False):
    """An offload in the table. It never grows."""

    offload: Offload
    operation: tuple[int, int, int]  # its epoch, series and id
    handle: int  # of the call, until that has its result; 0 or less if there is nothing to report
    ranks: tuple[int, ...]  # whose call it is
    size: int  # of their replica
    placed: bool
    map_version: int  # that its nodes come from
    # These two are filled in only if the backend's verdicts name the blocks.
    ids: bytes
    nodes: dict[str, bytes]  # always has the nodes; with the packed positions on each
    verdict: bytes  # zeroes until it is known

    def notice(self) -> Notice:
        notice = Notice(
            self.offload, self.verdict, self.ranks, self.size, {}, self.ids, self.placed
        )
        for node, positions in self.nodes.items():
            notice.nodes[node] = array("H", positions)
        return notice


class _Debt(Struct, gc=False):
    """A verdict that some nodes have yet to acknowledge."""

    since_s: float
    notice: Notice | None = None  # once it has been sent
    nodes: set[str] = field(default_factory=set)
    members: frozenset[str] = frozenset()  # of the store, then
    givers: tuple[tuple[int, str], ...] = ()  # that have passed its writes on, and by which map
    is_entrusted: bool = False


_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(_Entry).decode


class Verdicts:
    def __init__(
        self,
        table: Table,
        nodes: Nodes,
        loop: EventLoop,
        on_told: Callable[[int], object],
        ranks: tuple[int, ...],
        size: int,
    ) -> None:
        """`on_told` is given a call's handle once all its nodes have acknowledged its verdict."""
        self._table = table
        self._nodes = nodes
        self._loop = loop
        self._on_told = on_told
        self._trustees = Trustees(nodes, lambda: loop.now)
        # All of these are by tag.
        self._entries = {tag: _decode(value) for tag, value in table.entries.items()}
        self._undecided: dict[bytes, float] = {}  # since when
        self._debts: dict[bytes, _Debt] = {}  # the oldest first
        self._prepared: set[bytes] = set()  # withdrawals that may yet be called off
        self._unsent: list[bytes] = []  # whose nodes are yet to be worked out
        self._awaiting_map: set[bytes] = set()
        self._knows_nodes = False
        self._members = nodes.members
        self._displaced = set(self._entries)  # whose writes may be at any node
        # Of nodes that have left, with since when. They stay in the table, though not among
        # `_entries`. Each was open when its node left, so the limit on open calls bounds them.
        self._undelivered: dict[bytes, tuple[float, Notice]] = {}
        self._voters = ranks, size
        self._abstentions: dict[bytes, Notice] = {}  # of those in `undecided` that have been sent
        # The tags of a predecessor's offloads that have no verdict, by operation.
        self._inherited = {e.operation: t for t, e in self._entries.items() if not e.verdict[0]}
        for tag, entry in self._entries.items():
            entry.handle = 0  # its ranks find their results among the outcomes
            if entry.verdict[0] == codes.UNDECIDED:
                self._undecided[tag] = loop.now
            elif entry.verdict[0]:
                self._owe_later(tag)

    @property
    def idle(self) -> bool:
        return not (self._unsent or self._awaiting_map or self._has_to_abstain)

    @property
    def owed(self) -> bool:
        return bool(self._debts)

    @property
    def awaits_return(self) -> bool:
        """Whether a node that lacks a verdict may come back into the store, or just has."""
        maps = self._nodes.backend.maps
        return bool(self._undelivered and maps and (maps.has_absent or self._nodes.owes))

    @property
    def stay_ms(self) -> int:
        """For how much longer a short fault may be keeping a verdict from its node. At least 1
        while any is owed. A rank that ends without a verdict owes its abstention."""
        if len(self._entries) > len(self._debts):
            return int(1000 * CLOSING_S)
        if (latest := next(reversed(self._debts.values()), None)) is None:
            return int(self.awaits_return) if self._undelivered else 0
        return max(int(1000 * (latest.since_s + CLOSING_S - self._loop.now)), 1)

    @property
    def _has_to_abstain(self) -> bool:
        return len(self._abstentions) < len(self._undecided)

    @property
    def _map_version(self) -> int:
        maps = self._nodes.backend.maps
        return maps.version if maps else 0

    def tick(self) -> None:
        self._knows_nodes = self._knows_nodes or any(n.linked for n in self._nodes.in_use.values())
        self._note_members()
        while self._undelivered:
            since_s, _ = next(iter(self._undelivered.values()))
            if self._loop.now - since_s < COURIER_S:
                break
            self._give_up_oldest()
        for tag in sorted(self._awaiting_map):
            if self._has_map_for(tag):
                self._send_again(tag)
        if self._unsent and self._knows_nodes:
            unsent, self._unsent = self._unsent, []
            for tag in unsent:
                self._send(tag)
        for debt in self._debts.values() if self._nodes.shares else ():
            self._entrust_if_unreached(debt)
        self._trustees.tick()
        for tag in [t for t, at_s in self._undecided.items() if self._loop.now - at_s > COURIER_S]:
            del self._undecided[tag]
            if abstention := self._abstentions.pop(tag, None):
                self._nodes.take_back(abstention)
            self._remove(tag)
        # The nodes fail an offload once all its ranks have said that they have no verdict.
        for tag in self._undecided if self._has_to_abstain and self._knows_nodes else ():
            if tag not in self._abstentions:
                notice = self._abstentions[tag] = self._routed(self._entries[tag])
                for node in notice.nodes:
                    self._nodes.settle(node, notice)

    # This executor's offloads.

    def enter(self, task: Task) -> bool:
        """Before it is sent to a further node. False if there is no room, and it may not be."""
        assert task.offload
        ids, nodes = b"", dict.fromkeys(task.nodes, b"")
        if self._nodes.backend.settles_by_id:
            ids = task.ids
            nodes = {node: array("H", at).tobytes() for node, at in task.nodes.items()}
        what = *self._voters, task.placed, self._map_version, ids, nodes
        entry = _Entry(task.offload, task.operation, task.handle, *what, bytes(len(task.codes)))
        if has_room := self._put(entry):
            self._entries[task.offload.tag] = entry
        return has_room

    def give(self, task: Task, verdict: bytes) -> None:
        """Record the verdict and send it. `reported` must follow."""
        assert task.offload
        if (entry := self._entries.get(tag := task.offload.tag)) is None:
            return
        if verdict[0] == codes.UNDECIDED:
            return self._leave_undecided(tag)
        self._save(entry, verdict)
        self._debts[tag] = _Debt(self._loop.now)
        # A twin's sender had the leader's view before the roll call ended, and left sick nodes out.
        self._send(tag, unless_sick_s=-inf if task.step else task.progress.taken_s)

    def awaits(self, task: Task) -> bool:
        """Whether a node that is up has yet to acknowledge the task's verdict."""
        assert task.offload
        if debt := self._debts.get(tag := task.offload.tag):
            self._entrust_if_unreached(debt)
        return bool(debt and any(map(self._nodes.is_up, debt.nodes))) or self._trustees.awaits(tag)

    def reported(self, task: Task) -> None:
        assert task.offload
        if entry := self._entries.get(tag := task.offload.tag):
            entry.handle = 0
            if tag not in self._debts and tag not in self._undecided:
                self._remove(tag)

    def acknowledged(self, node: str, notice: Notice) -> None:
        debt = self._debts.get(tag := notice.offload.tag)
        if debt is None or debt.notice is not notice:
            return
        members = self._nodes.members
        is_for_all = self._entries[tag].verdict[0] == codes.WITHDRAWN
        if node not in members or (is_for_all and not members <= debt.members):
            return self._send_again(tag)
        debt.nodes.discard(node)
        if not debt.nodes:
            del self._debts[tag]
            if (handle := self._entries[tag].handle) > 0:
                self._on_told(handle)
            else:
                self._remove(tag)

    def replaced(self, node: str) -> None:
        """Another node has that address now, and its word does not count for the earlier one."""
        if not self._nodes.backend.maps:
            return
        self._welcome(node)
        for tag, entry in self._entries.items():
            debt = self._debts.get(tag)
            is_sent = debt is not None and debt.notice is not None
            if node in (debt.nodes if debt and is_sent else entry.nodes):
                self._displaced.add(tag)
                if is_sent:
                    self._send_again(tag)

    def passed_on(self, node: str, notice: Notice, map_version: int) -> None:
        """Nodes that were told before may have got their copies since, so all are told again."""
        debt = self._debts.get(tag := notice.offload.tag)
        if debt and debt.notice is notice and (map_version, node) not in debt.givers:
            debt.givers += ((map_version, node),)
            self._displaced.add(tag)
            self._send_again(tag)

    # Withdrawals. Each is named by the tag of the write that it drops, and is owed as a verdict is.

    def prepare_withdrawal(self, write: bytes, count: int) -> None:
        """A successor or a courier carries it out, unless `spare` is called first."""
        if (tag := _withdrawal_of(write)) in self._entries:
            return
        offload, verdict = Offload(tag, bytes(ID_BYTES), count, 1, 1), codes.whole(codes.WITHDRAWN)
        entry = _Entry(
            offload, (0, 0, 0), 0, *self._voters, False, self._map_version, b"", {}, verdict
        )
        self._put(entry)
        self._entries[tag], self._debts[tag] = entry, _Debt(self._loop.now)
        self._prepared.add(tag)

    def withdraw(self, write: bytes) -> None:
        if (tag := _withdrawal_of(write)) in self._prepared:
            self._prepared.remove(tag)
            self._owe_later(tag)
            self.tick()

    def spare(self, write: bytes) -> None:
        if (tag := _withdrawal_of(write)) in self._prepared:
            self._prepared.remove(tag)
            del self._debts[tag]
            self._remove(tag)

    # A predecessor's offloads.

    def learn(self, operation: tuple[int, int, int], verdict: bytes) -> None:
        """The peers say how an operation ended. The scheduler is told separately."""
        if tag := self._inherited.pop(operation, None):
            if verdict[0] == codes.UNDECIDED:
                return self._leave_undecided(tag)
            self._entries[tag].handle = 0
            self._save(self._entries[tag], verdict)
            self._owe_later(tag)

    def end_inherited(self, code: int) -> None:
        """The verdict of all that `learn` has not been told of."""
        for operation in list(self._inherited):
            self.learn(operation, codes.whole(code))

    def abstain(self) -> None:
        """The rank has ended. It never reported a verdict that is not in the table."""
        self._undecided.clear()
        for tag, entry in self._entries.items():
            if entry.verdict[0] in (0, codes.UNDECIDED):
                entry.verdict = codes.whole(codes.UNDECIDED)
                self._owe_later(tag)

    def _leave_undecided(self, tag: bytes) -> None:
        self._save(self._entries[tag], codes.whole(codes.UNDECIDED))
        self._undecided[tag] = self._loop.now

    def _owe_later(self, tag: bytes) -> None:
        if (entry := self._entries[tag]).verdict[0] == codes.WITHDRAWN:
            self._nodes.revocations.learn([withdrawal_entry(entry.offload)])
        self._debts.pop(tag, None)
        self._debts[tag] = _Debt(self._loop.now)
        self._unsent.append(tag)

    def _put(self, entry: _Entry) -> bool:
        """False if the table has no room for a new entry."""
        value = _encode(entry)
        if not self._table.has_room(value):
            # A node that never returns must not stop all offloads. This process still owes them.
            for old in chain(self._undelivered, self._debts):
                is_reported = old not in self._entries or not self._entries[old].handle
                if is_reported and old in self._table.entries:
                    self._table.remove(old)
                    if self._table.has_room(value):
                        break
            else:
                return False
        self._table.put(entry.offload.tag, value)
        return True

    def _note_members(self) -> None:
        if (members := self._nodes.members) is not self._members:
            known, self._members = self._members, members
            for node in sorted(members - known):
                self._welcome(node)

    def _welcome(self, node: str) -> None:
        """A node that has left may return under any address."""
        for _, notice in self._undelivered.values():
            self._nodes.settle(node, notice)

    def _give_up_oldest(self) -> None:
        del self._undelivered[tag := next(iter(self._undelivered))]
        if tag not in self._entries:
            self._table.remove(tag)
            self._trustees.forget(tag)

    def _has_map_for(self, tag: bytes) -> bool:
        """Whether its map is late enough to name every node that may have the writes."""
        givers_version, _ = max(self._debts[tag].givers, default=(0, ""))
        return self._map_version >= max(self._entries[tag].map_version, givers_version)

    def _routed(self, entry: _Entry) -> Notice:
        """Its nodes are those that are to be told now. Others stand in for any that has left."""
        notice, backend, members = entry.notice(), self._nodes.backend, self._nodes.members
        if entry.verdict[0] == codes.WITHDRAWN:
            notice.nodes = dict.fromkeys(sorted(members), ())
        gone = [node for node in notice.nodes if node not in members]
        if not (gone or entry.offload.tag in self._displaced):
            return notice
        homeless = [position for node in gone for position in notice.nodes.pop(node)]
        if entry.ids and backend.owners:
            plain = Task(0, None, entry.ids)
            places = array("I", entry.ids)[::4] if entry.placed else backend.places(plain)
            nodes = {node: list(positions) for node, positions in notice.nodes.items()}
            for position in homeless:
                nodes.setdefault(owner(backend.owners, places[position]), []).append(position)
            notice.nodes = {node: sorted(positions) for node, positions in nodes.items()}
        elif backend.maps and codes.STORED in entry.verdict:
            self._note_members()
            notice.nodes = dict.fromkeys(sorted(members), ())
            self._undelivered.pop(entry.offload.tag, None)
            self._undelivered[entry.offload.tag] = self._loop.now, entry.notice()
        return notice

    def _send(self, tag: bytes, unless_sick_s: float = -inf) -> None:
        entry, debt = self._entries[tag], self._debts[tag]
        was_undelivered, notice = tag in self._undelivered, self._routed(entry)
        if tag in self._undelivered and not (was_undelivered or set(entry.nodes) <= self._members):
            self._trustees.entrust(notice, sorted(entry.nodes))
        nodes = [node for node in notice.nodes if not self._nodes.is_sick(node, unless_sick_s)]
        debt.notice, debt.nodes, debt.members = notice, set(nodes), self._nodes.members
        if not self._has_map_for(tag):
            debt.nodes.add(_SOME_NODE)
            self._awaiting_map.add(tag)
        for node in nodes:
            self._nodes.settle(node, notice)
        if not debt.nodes:
            del self._debts[tag]
            if entry.handle <= 0:
                self._remove(tag)

    def _entrust_if_unreached(self, debt: _Debt) -> None:
        if debt.is_entrusted or not debt.notice or codes.STORED not in debt.notice.verdict:
            return
        if not all(map(self._nodes.is_up, nodes := debt.nodes - {_SOME_NODE})):
            debt.is_entrusted = True
            self._trustees.entrust(debt.notice, sorted(nodes))

    def _send_again(self, tag: bytes) -> None:
        """The store has other nodes than those that it was sent to."""
        debt = self._debts[tag]
        assert debt.notice
        self._nodes.take_back(debt.notice)
        self._awaiting_map.discard(tag)
        debt.notice = None
        self._unsent.append(tag)

    def _save(self, entry: _Entry, verdict: bytes) -> None:
        entry.verdict = verdict
        if entry.offload.tag in self._table.entries:
            self._table.put(entry.offload.tag, _encode(entry))

    def _remove(self, tag: bytes) -> None:
        del self._entries[tag]
        self._displaced.discard(tag)
        if tag not in self._undelivered:
            self._table.remove(tag)
            self._trustees.forget(tag)


def _withdrawal_of(write: bytes) -> bytes:
    """It keeps the write's `first_stamp`, but not its tag, whose verdict may still be owed."""
    return write[:-1] + bytes([write[-1] ^ 1])
