"""Sees to it that an offload's nodes get its verdict, whatever becomes of this executor.

A complete write hides the block's earlier one until its node has the verdict. So every rank gives
the verdict to the nodes itself, and owes it until they acknowledge it, with no time limit.

An offload is entered in a table in shared memory before its first slice is sent, and its verdict
before anybody hears of that from this rank. A successor finds there what it has yet to report to
the scheduler, and to tell the nodes. After the last executor, a courier does the telling.

Placed blocks may have been copied, so their withdrawal leads to a purge (see `wire/stamps.py`).
That begins again whenever such a block has been dropped, a node has answered late, or the nodes
have changed. So at the end of its last round no node has a copy, or can be given one.
"""

from array import array
from collections.abc import Callable
from math import inf

from msgspec import Struct, field, msgpack
from msgspec.structs import replace

from kvpact import codes
from kvpact.backends.base import Task
from kvpact.chains import owner
from kvpact.executor.transfer.nodes import Nodes
from kvpact.identity import ID_BYTES
from kvpact.ipc.table import Table
from kvpact.timing import CLOSING_S, NODE_SILENCE_S
from kvpact.wire.links import EventLoop
from kvpact.wire.stamps import EVERY_BLOCK
from kvpact.wire.store_messages import NEEDS_LEASE, Offload, Part

_SOME_NODE = ""  # stands for nodes that are yet to be worked out
MAX_PURGES = 256  # that are owed, as to a dead node. One of every block then stands for the rest
_FULL_PURGE = b"purge".ljust(ID_BYTES)  # that one's tag


class _Entry(Struct, array_like=True, gc=False):
    """An offload in the table. It never grows."""

    offload: Offload
    operation: tuple[int, int, int]  # its epoch, series and id
    handle: int  # of the call, until that has its result; 0 or less if there is nothing to report
    part: Part
    placed: bool
    ids: bytes  # of its blocks, if the backend's verdicts name them
    nodes: dict[str, bytes]  # with the packed positions on each, likewise
    verdict: bytes  # zeroes until it is known

    def task(self) -> Task:
        """Only what `NodeClient.settle` needs. A whole task would take far more memory."""
        none = array("Q")
        task = Task(0, self.part, self.ids, none, (), self.offload, bytearray(), none)
        task.placed = self.placed
        task.nodes = {node: array("H", positions) for node, positions in self.nodes.items()}
        return task


class _Debt(Struct, gc=False):
    """A verdict that some nodes have yet to acknowledge."""

    since_s: float
    nodes: set[str] = field(default_factory=set)


class _Round(Struct, gc=False):
    """Of a debt whose nodes were worked out when it was sent."""

    task: Task
    map_id: bytes
    # The rest matters to a purge.
    members: frozenset[str]
    until_s: float = inf  # on the network's clock; a later answer is late
    spoiled: bool = False


_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(_Entry).decode


class Verdicts:
    def __init__(
        self, table: Table, nodes: Nodes, loop: EventLoop, on_told: Callable[[int], object]
    ) -> None:
        """`on_told` is given a call's handle once all its nodes have acknowledged its verdict."""
        self._table = table
        self._nodes = nodes
        self._loop = loop
        self._on_told = on_told
        # All of these are by tag.
        self._entries = {tag: _decode(value) for tag, value in table.entries.items()}
        self.undecided: dict[bytes, float] = {}  # since when; see `undecided.py`
        self._debts: dict[bytes, _Debt] = {}  # the oldest first
        self._prepared: set[bytes] = set()  # withdrawals that may yet be called off
        self._unsent: list[bytes] = []  # that this executor did not route, until it knows the nodes
        self._knows_nodes = False
        self._provisional: dict[bytes, _Round] = {}  # those, while other nodes may need them
        self.abstainer = (0, 1)  # this rank, and how many there are
        self._abstentions: dict[bytes, Task] = {}  # of those in `undecided` that have been sent
        # The tags of a predecessor's offloads that have no verdict, by operation.
        self._inherited = {e.operation: t for t, e in self._entries.items() if not e.verdict[0]}
        for tag, entry in self._entries.items():
            if entry.verdict[0] == codes.UNDECIDED:
                self.undecided[tag] = loop.now
            elif entry.verdict[0]:
                self._owe_later(tag)

    @property
    def idle(self) -> bool:
        return not (self._unsent or self._provisional or self._has_to_abstain)

    @property
    def owed(self) -> bool:
        return bool(self._debts)

    @property
    def stay_ms(self) -> int:
        """For how much longer a short fault may be keeping a verdict from its node. At least 1
        while any is owed. A rank that ends without a verdict owes its abstention."""
        if len(self._entries) > len(self._debts):
            return int(1000 * CLOSING_S)
        if (latest := next(reversed(self._debts.values()), None)) is None:
            return 0
        return max(int(1000 * (latest.since_s + CLOSING_S - self._loop.now)), 1)

    @property
    def _has_to_abstain(self) -> bool:
        return len(self._abstentions) < len(self.undecided)

    def tick(self) -> None:
        self._knows_nodes = self._knows_nodes or any(n.linked for n in self._nodes.in_use.values())
        for tag in list(filter(self._needs_purge, self._unsent)) if self._knows_nodes else ():
            self._purge(tag)
        for tag in list(filter(self._is_outdated, self._provisional)):
            self._nodes.take_back(self._provisional.pop(tag).task)
            self._unsent.append(tag)
        if self._unsent and self._knows_nodes:
            unsent, self._unsent = self._unsent, []
            for tag in unsent:
                self._begin_round(tag)
        # Some peers may have ended, and told only the nodes that they have no verdict.
        for tag in self.undecided if self._has_to_abstain and self._knows_nodes else ():
            if tag not in self._abstentions:
                task = self._abstentions[tag] = self._routed(self._entries[tag])
                for node in task.nodes:
                    self._nodes.settle(node, task, codes.whole(codes.UNDECIDED))

    # This executor's offloads.

    def enter(self, task: Task) -> bool:
        """Once the task has its nodes. False if there is no room, and nothing may be sent."""
        assert task.offload
        by_id = self._nodes.backend.settles_by_id
        nodes = {n: array("H", at).tobytes() if by_id else b"" for n, at in task.nodes.items()}
        what = task.part, task.placed, task.packed_ids if by_id else b"", nodes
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
        nodes = list(entry.nodes)
        if task.sent_by_twin:
            # The sender had the leader's view before the roll call ended, and left these out.
            nodes = [node for node in nodes if not self._nodes.is_sick(node, task.taken_s)]
        self._debts[tag] = _Debt(self._loop.now)
        self._send(tag, entry.task(), nodes)

    def awaits(self, task: Task) -> bool:
        """Whether a node that is up has yet to acknowledge the task's verdict."""
        assert task.offload
        debt = self._debts.get(task.offload.tag)
        return debt is not None and any(map(self._nodes.is_up, debt.nodes))

    def reported(self, task: Task) -> None:
        assert task.offload
        if entry := self._entries.get(task.offload.tag):
            self._note_reported(entry)

    def acknowledged(self, node: str, task: Task) -> None:
        assert task.offload
        debt = self._debts.get(tag := task.offload.tag)
        if (sent := self._provisional.get(tag)) and self._is_purge(tag):
            sent.spoiled |= self._nodes.clock() > sent.until_s
        if debt is None or self._is_outdated(tag):
            return
        if self._needs_purge(tag):
            self._purge(tag)
        debt.nodes.discard(node)
        if not debt.nodes:
            del self._debts[tag]
            self._provisional.pop(tag, None)
            if (handle := self._entries[tag].handle) > 0:
                self._on_told(handle)
            else:
                self._remove(tag)

    def end_undecided(self, tag: bytes, verdict: bytes | None) -> None:
        """With what its nodes are to be told, if anything."""
        del self.undecided[tag]
        if abstention := self._abstentions.pop(tag, None):
            self._nodes.take_back(abstention)
        if verdict is None:
            return self._remove(tag)
        self._entries[tag].handle = 0
        self._save(self._entries[tag], verdict)
        self._owe_later(tag)

    # Withdrawals. Each is named by the tag of the write that it drops, and is owed as a verdict is.

    def prepare_withdrawal(self, write: bytes, ids: bytes, placed: bool) -> None:
        """A successor or a courier carries it out, unless `spare` is called first."""
        if (tag := _withdrawal_of(write)) in self._entries:
            return
        self._enter_debt(tag, codes.WITHDRAWN, ids, placed)
        self._prepared.add(tag)

    def withdraw(self, write: bytes) -> None:
        if (tag := _withdrawal_of(write)) in self._prepared:
            self._prepared.remove(tag)
            self._unsent.append(tag)
            self.tick()

    def spare(self, write: bytes) -> None:
        if (tag := _withdrawal_of(write)) in self._prepared:
            self._prepared.remove(tag)
            del self._debts[tag]
            self._remove(tag)

    def _needs_purge(self, tag: bytes) -> bool:
        entry = self._entries[tag]
        return entry.placed and entry.verdict[0] == codes.WITHDRAWN

    def _is_purge(self, tag: bytes) -> bool:
        return self._entries[tag].verdict[0] == codes.PURGED

    def _purge(self, withdrawal: bytes) -> None:
        tag, ids = withdrawal[:-1] + bytes([withdrawal[-1] ^ 2]), self._entries[withdrawal].ids
        if tag not in self._entries and sum(map(self._is_purge, self._debts)) >= MAX_PURGES:
            tag, ids = _FULL_PURGE, EVERY_BLOCK
        if tag not in self._entries:
            self._enter_debt(tag, codes.PURGED, ids, placed=True)
            self._unsent.append(tag)
        elif sent := self._provisional.get(tag):
            sent.spoiled = True
        self._debts[tag] = replace(self._debts.pop(tag), since_s=self._loop.now)

    def _enter_debt(self, tag: bytes, code: int, ids: bytes, placed: bool) -> None:
        count = len(ids) // ID_BYTES
        offload, verdict = Offload(tag, bytes(ID_BYTES), count, 1, 1), codes.whole(code) * count
        nodes = {_SOME_NODE: array("H", range(count)).tobytes()}
        entry = _Entry(offload, (0, 0, 0), 0, Part(0, 0, 1), placed, ids, nodes, verdict)
        self._put(entry)
        self._entries[tag], self._debts[tag] = entry, _Debt(self._loop.now)

    # A predecessor's offloads.

    def report_inherited(self, report: Callable[[int, bytes], None]) -> None:
        """Give `report` each handle and verdict that the scheduler may not have had."""
        for entry in self._entries.values():
            if entry.verdict[0] and entry.handle > 0:
                report(entry.handle, entry.verdict)
                self._note_reported(entry)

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
        self.undecided.clear()
        for tag, entry in self._entries.items():
            if entry.verdict[0] in (0, codes.UNDECIDED):
                entry.verdict = codes.whole(codes.UNDECIDED)
                self._owe_later(tag)

    def _leave_undecided(self, tag: bytes) -> None:
        """The entry keeps its handle, so that no successor reports anything else."""
        self._save(self._entries[tag], codes.whole(codes.UNDECIDED))
        self.undecided[tag] = self._loop.now

    def _owe_later(self, tag: bytes) -> None:
        self._debts[tag] = _Debt(self._loop.now)
        self._unsent.append(tag)

    def _put(self, entry: _Entry) -> bool:
        """False if the table has no room for a new entry."""
        value = _encode(entry)
        if not self._table.has_room(value):
            # A node that never returns must not stop all offloads. This process still owes them.
            for old in self._debts:
                if not self._entries[old].handle:
                    self._table.remove(old)
                    if self._table.has_room(value):
                        break
            else:
                return False
        self._table.put(entry.offload.tag, value)
        return True

    def _begin_round(self, tag: bytes) -> None:
        entry, maps, members = self._entries[tag], self._nodes.backend.maps, self._nodes.members
        self._debts[tag].nodes = {_SOME_NODE} if maps and maps.is_behind else set()
        sent = _Round(task := self._routed(entry), maps.id if maps else b"", members)
        if is_purge := self._is_purge(tag):
            task.nodes = dict.fromkeys(sorted(members), ())
            task.map_version = maps.version if maps else 0
            sent.until_s = self._nodes.clock() + NODE_SILENCE_S
        self._send(tag, task, list(task.nodes))
        if (maps or is_purge) and tag in self._debts:
            self._provisional[tag] = sent

    def _is_outdated(self, tag: bytes) -> bool:
        """Whether it must be sent again, as after a new map, whose other nodes may need it."""
        if (sent := self._provisional.get(tag)) is None:
            return False
        if self._is_purge(tag) and (sent.spoiled or sent.members != self._nodes.members):
            return True
        maps = self._nodes.backend.maps
        return maps is not None and sent.map_id != maps.id

    def _routed(self, entry: _Entry) -> Task:
        """Where it names its blocks, those of a node that is no member go to their owners."""
        task, backend = entry.task(), self._nodes.backend
        task.abstainer = self.abstainer
        gone = [node for node in task.nodes if node not in self._nodes.members]
        if entry.ids and gone and backend.owners:
            task.hashes = array("Q", entry.ids)[::2]
            places = array("I", entry.ids)[::4] if task.placed else backend.places(task)
            homeless = [position for node in gone for position in task.nodes.pop(node)]
            nodes = {node: list(positions) for node, positions in task.nodes.items()}
            for position in homeless:
                nodes.setdefault(owner(backend.owners, places[position]), []).append(position)
            task.nodes = {node: sorted(positions) for node, positions in nodes.items()}
            if maps := backend.maps:
                task.tenures = {n: maps.tenure(n) if task.placed else NEEDS_LEASE for n in nodes}
        return task

    def _send(self, tag: bytes, task: Task, nodes: list[str]) -> None:
        entry, debt = self._entries[tag], self._debts[tag]
        debt.nodes.update(node for node in nodes if node in self._nodes.members)
        for node in nodes:
            self._nodes.settle(node, task, entry.verdict)
        if not debt.nodes:
            del self._debts[tag]
            if entry.handle <= 0:
                self._remove(tag)

    def _note_reported(self, entry: _Entry) -> None:
        entry.handle = 0
        if entry.offload.tag in self._debts or entry.offload.tag in self.undecided:
            self._save(entry, entry.verdict)
        else:
            self._remove(entry.offload.tag)

    def _save(self, entry: _Entry, verdict: bytes) -> None:
        entry.verdict = verdict
        if entry.offload.tag in self._table.entries:
            self._table.put(entry.offload.tag, _encode(entry))

    def _remove(self, tag: bytes) -> None:
        del self._entries[tag]
        self._table.remove(tag)


def _withdrawal_of(write: bytes) -> bytes:
    """It keeps the write's `first_stamp`, but not its tag, whose verdict may still be owed."""
    return write[:-1] + bytes([write[-1] ^ 1])
