"""The links between a replica's ranks. Each rank dials those below it.

Two live processes may claim one rank, as when it has been replaced, or another replica has the same
list of ranks. The rank belongs to the one that answers at its address.
"""

import errno
import os
from array import array
from collections.abc import Sequence
from functools import partial
from typing import Any, Protocol

from msgspec import Struct, msgpack, structs

from kvpact.agreement.messages import Message
from kvpact.executor.replica.repeats import RepeatCount
from kvpact.executor.replica.roll_call import Present
from kvpact.executor.replica.validation import is_valid
from kvpact.executor.replica.welcome import LoadNews
from kvpact.executor.transfer.undecided import Undecided
from kvpact.health.pace import Crawled
from kvpact.health.tracker import Healed, Trouble, View
from kvpact.keys.identity import digest
from kvpact.net.links import Attempt, Link, Network, ProtocolError, Refusal
from kvpact.timing import HEARTBEAT_S, SUSPECT_S, TICK_S

PURPOSE = "rank"
MAX_MESSAGE_BYTES = 32 << 20
MAX_CHECKED = 256
NOBODY_LISTENS = os.strerror(errno.ECONNREFUSED).lower()
MAX_TEXT_BYTES = 160  # of each address and field in a greeting, which must fit the handshake


class Leaving(Struct, array_like=True, tag=30):
    """This rank is being closed. It matters only to the logs."""


HealthNews = Trouble | Healed | View | Crawled
PeerMessage = Message | HealthNews | Leaving | LoadNews | Present | Undecided | RepeatCount
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(PeerMessage).decode


class Greeting(Struct):
    rank: int
    ranks: list[str]
    namespace: tuple[str, str, str, str]
    store: bytes  # a digest
    incarnation: int
    scheduler: int
    slice_bytes: int
    shard: int
    seat: bytes


def _abridged(text: str) -> str:
    data = text.encode(errors="surrogatepass")
    if len(data) <= MAX_TEXT_BYTES:
        return text
    return f"{data[: MAX_TEXT_BYTES - 40].decode(errors='ignore')}... {digest(data).hex()}"


class PeerListener(Protocol):
    def link_up(self, greeting: Greeting) -> None: ...
    def link_down(self, peer: int) -> None: ...
    def receive(self, peer: int, message: PeerMessage) -> None: ...


class _PeerLink:
    def __init__(self, peers: "Peers", greeting: Greeting, connection: Link) -> None:
        self.connection = connection
        self.scheduler = greeting.scheduler
        self.heard_s = peers.loop.now
        self._peers = peers
        self._peer = greeting.rank
        connection.handler, connection.max_message = self, MAX_MESSAGE_BYTES

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        self.heard_s = self._peers.loop.now
        decoded = _decode(message)
        if not is_valid(decoded, self._peers.size):
            raise ProtocolError("a message that makes no sense")
        self._peers.listener.receive(self._peer, decoded)

    def on_close(self, cause: str) -> None:
        del self._peers.links[self._peer]
        self._peers.troubles[self._peer] = Refusal(cause, final=False)
        self._peers.listener.link_down(self._peer)


class Peers:
    def __init__(self, network: Network, sock: Any, own: Greeting, listener: PeerListener) -> None:
        self.loop = network.loop
        self.listener = listener
        self.size = len(own.ranks)
        self.links: dict[int, _PeerLink] = {}
        self.troubles: dict[int, Refusal] = {}  # why a peer has no link
        self._network = network
        self._addresses = own.ranks
        ranks, namespace = list(map(_abridged, own.ranks)), tuple(map(_abridged, own.namespace))
        self._own = structs.replace(own, ranks=ranks, namespace=namespace)
        self._greeting = _encode(self._own)
        self._dials: dict[int, Attempt] = {}
        self._redial_s = [0.0] * own.rank
        self._found: dict[int, int] = {}  # the `scheduler` that last answered at a peer's address
        self._sought: dict[int, int] = {}  # the incarnation that a dial there is looking for
        self._checked: set[int] = set()  # incarnations that were looked for, with a clear answer
        self._stuck_s = self.loop.now  # since when all are linked, and yet no epoch forms
        self._rng = network.rng
        network.accept(sock, PURPOSE, self._admit, self._called, [own.ranks[own.rank]])
        for peer in range(own.rank + 1, self.size):  # so that its first call need not be refused
            self._dial(peer, b"")

    @property
    def missing(self) -> list[int]:
        own = self._own
        return [r for r in range(len(own.ranks)) if r != own.rank and r not in self.links]

    @property
    def complete(self) -> bool:
        return len(self.links) == self.size - 1

    def send(self, peers: Sequence[int], message: PeerMessage) -> None:
        data = _encode(message)
        for peer in peers:
            if link := self.links.get(peer):
                link.connection.send(data)

    def drop_silent(self, since_s: float) -> None:
        """Close links that have been silent, since TCP would retry a cut one ever more slowly."""
        for link in [link for link in self.links.values() if link.heard_s < since_s]:
            link.connection.close("silent")

    def note_settled(self, settled: bool) -> None:
        """If no epoch forms though all are linked, a link may lead to a process whose address has
        gone to another. Such a link is closed."""
        now = self.loop.now
        if not (settled and self.complete):
            self._stuck_s = now
        elif now - self._stuck_s > SUSPECT_S:
            self._stuck_s = now
            for peer in self.links:
                self._dial(peer, b"")

    def tick(self) -> None:
        if self.complete and not self._dials:
            return
        now = self.loop.now
        for peer, dial in list(self._dials.items()):
            # The limit is for each round trip and not for the whole handshake, or a slow link could
            # never open.
            if now - dial.heard_s > SUSPECT_S:
                dial.abandon()
                self._failed(peer, Refusal("no answer", final=False))
        for peer, redial_s in enumerate(self._redial_s):
            if peer not in self.links and now >= redial_s:
                self._dial(peer, self._greeting)

    def _dial(self, peer: int, greeting: bytes) -> None:
        if peer not in self._dials:
            opened = partial(self._opened if greeting else self._answered, peer)
            failed = partial(self._failed, peer)
            address = self._addresses[peer]
            self._dials[peer] = self._network.dial(address, PURPOSE, greeting, opened, failed)

    def _answered(self, peer: int, connection: Link, data: bytes) -> None:
        found = self._found[peer] = msgpack.decode(data, type=Greeting).scheduler
        self._dials.pop(peer).abandon()
        self._end_search(peer, answered=True)
        link = self.links.get(peer)
        if link and link.scheduler != found:
            link.connection.close("replaced")

    def _opened(self, peer: int, connection: Link, data: bytes) -> None:
        greeting = msgpack.decode(data, type=Greeting)
        if greeting.rank == peer:
            del self._dials[peer]
            self._link(greeting, connection)
        else:
            self._dials[peer].abandon()
            self._failed(peer, Refusal(f"another rank, {greeting.rank}, listens at its address"))

    def _failed(self, peer: int, refusal: Refusal) -> None:
        self._dials.pop(peer, None)
        self._end_search(peer, answered=refusal.final or refusal.reason == NOBODY_LISTENS)
        if peer < self._own.rank:
            self.troubles[peer] = refusal
            self._redial_s[peer] = self.loop.now + self._rng.uniform(TICK_S, HEARTBEAT_S)

    def _end_search(self, peer: int, answered: bool) -> None:
        """Silence, or a name that has no address yet, says nothing of who listens there."""
        if (incarnation := self._sought.pop(peer, None)) and answered:
            if len(self._checked) > MAX_CHECKED:
                self._checked.clear()
            self._checked.add(incarnation)

    def _link(self, greeting: Greeting, connection: Link) -> None:
        if old := self.links.get(greeting.rank):
            old.connection.close("replaced")
        self.links[greeting.rank] = _PeerLink(self, greeting, connection)
        self.troubles.pop(greeting.rank, None)
        self.listener.link_up(greeting)

    def _admit(self, data: bytes) -> bytes | Refusal:
        if not data:  # a peer only checks who listens here
            return self._greeting
        greeting = msgpack.decode(data, type=Greeting)
        if refusal := self._mismatch(greeting) or self._vouch(greeting):
            if self._own.rank < greeting.rank < len(self._own.ranks):
                self.troubles[greeting.rank] = Refusal(f"turned away: {refusal.reason}", False)
            return refusal
        return self._greeting

    def _called(self, connection: Link, data: bytes) -> None:
        if data:
            self._link(msgpack.decode(data, type=Greeting), connection)
        else:
            connection.flush()
            connection.close("checked", reset=False)

    def _mismatch(self, other: Greeting) -> Refusal | None:
        own = self._own
        for what, ours, theirs in (
            ("rank count", len(own.ranks), len(other.ranks)),
            ("namespace", own.namespace, other.namespace),
        ):
            if ours != theirs:
                has = f"rank {own.rank} has {ours!r:.300}, rank {other.rank} has {theirs!r:.300}"
                return Refusal(f"another {what}: {has}")
        if own.store != other.store:
            return Refusal(f"another store: ranks {own.rank} and {other.rank} differ in store=")
        if own.shard == other.shard and own.slice_bytes != other.slice_bytes:
            ranks = f"ranks {own.rank} and {other.rank}"
            return Refusal(f"{ranks} give the same shard, but their slices differ in size")
        if not own.rank < other.rank < len(own.ranks):
            return Refusal(f"another replica or order of ranks: rank {own.rank} listens there")
        return None

    def _vouch(self, other: Greeting) -> Refusal | None:
        """A caller is admitted once we have dialled our own address for its rank and found it
        there. Ranks may know each other by different names, so their lists of ranks may differ."""
        if self._found.get(other.rank) == other.scheduler:
            return None
        checked = other.incarnation in self._checked
        if other.rank not in self._dials:  # an earlier dial may have begun before the caller did
            self._sought[other.rank] = other.incarnation
        self._dial(other.rank, b"")
        own = self._own
        expects = f"rank {own.rank} expects its rank {other.rank} at {own.ranks[other.rank]}"
        if other.ranks == own.ranks:  # the address may be about to lead to it
            return Refusal(f"{expects}, and has not found this process there", final=False)
        return Refusal(f"another replica: {expects}", final=checked)
