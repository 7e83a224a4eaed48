"""The links between a replica's executors. Each is named by its lowest rank, and dials those below
it at that rank's address. At its other ranks' addresses it only says who it is.

Two live processes may claim one rank, as when it has been replaced, or another replica has the same
list of ranks. The rank belongs to the one that answers at its address.
"""

import errno
import os
from array import array
from collections.abc import Sequence
from functools import partial
from typing import Annotated, Any, Protocol

from msgspec import Meta, Struct, msgpack, structs

from kvpact.agreement.messages import Message
from kvpact.executor.replica.repeats import RepeatCount
from kvpact.executor.replica.roll_call import Present
from kvpact.executor.replica.validation import is_valid
from kvpact.executor.replica.welcome import LoadNews
from kvpact.health.pace import Crawled
from kvpact.health.tracker import Healed, Trouble, View
from kvpact.keys.identity import digest
from kvpact.keys.shards import Holding, shards_in
from kvpact.net.links import Attempt, Link, Network, ProtocolError, Refusal
from kvpact.sizes import MAX_RANKS
from kvpact.timing import HEARTBEAT_S, SUSPECT_S, TICK_S

PURPOSE = "rank"
MAX_MESSAGE_BYTES = 32 << 20
MAX_CHECKED = 256
NOBODY_LISTENS = os.strerror(errno.ECONNREFUSED).lower()
CLAIMS_TOO_MUCH = "an executor claims a rank that it cannot have"
MAX_TEXT_BYTES = 160  # of each address and field in a greeting, which must fit the handshake


class Leaving(Struct, array_like=True, tag=30):
    """A rank is being closed. It matters only to the logs."""

    rank: int


HealthNews = Trouble | Healed | View | Crawled
PeerMessage = Message | HealthNews | Leaving | LoadNews | Present | RepeatCount
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(PeerMessage).decode


class Served(Struct, array_like=True):
    """One of an executor's ranks."""

    rank: Annotated[int, Meta(ge=0, lt=MAX_RANKS)]
    scheduler: int
    holding: Holding
    seat: bytes


class Greeting(Struct):
    served: Annotated[list[Served], Meta(min_length=1)]
    ranks: list[str]
    namespace: tuple[str, str, str, str]
    store: bytes  # a digest
    incarnation: int
    slice_bytes: int  # of each shard: as stored, unless coded
    key_id: bytes = b""  # of the key that it encrypts with

    @property
    def rank(self) -> int:
        return self.served[0].rank

    @property
    def schedulers(self) -> dict[int, int]:
        """By rank."""
        return {each.rank: each.scheduler for each in self.served}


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
        self.schedulers = greeting.schedulers
        self.heard_s = peers.loop.now
        self._peers = peers
        self._peer = greeting.rank
        connection.handler, connection.max_message = self, MAX_MESSAGE_BYTES

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        self.heard_s = self._peers.loop.now
        decoded = _decode(message)
        if not is_valid(decoded):
            raise ProtocolError("a message that makes no sense")
        self._peers.listener.receive(self._peer, decoded)

    def on_close(self, cause: str) -> None:
        del self._peers.links[self._peer]
        self._peers.missing.update(self.schedulers)
        self._peers.troubles |= dict.fromkeys(self.schedulers, Refusal(cause, final=False))
        self._peers.listener.link_down(self._peer)


class Peers:
    def __init__(
        self, network: Network, sockets: Sequence[Any], own: Greeting, listener: PeerListener
    ) -> None:
        """`sockets` has the one at which each of its ranks listens."""
        self.loop = network.loop
        self.listener = listener
        self.size = len(own.ranks)
        self.links: dict[int, _PeerLink] = {}
        self.missing = set(range(self.size)) - set(own.schedulers)  # ranks that no link leads to
        self.troubles: dict[int, Refusal] = {}  # why
        self._network = network
        self._addresses = own.ranks
        ranks, namespace = list(map(_abridged, own.ranks)), tuple(map(_abridged, own.namespace))
        self._own = structs.replace(own, ranks=ranks, namespace=namespace)
        self._greeting = _encode(self._own)
        self._dials: dict[int, Attempt] = {}
        self._redial_s = [0.0] * own.rank
        self._found: dict[int, int] = {}  # the `scheduler` that last answered at a rank's address
        self._sought: dict[int, int] = {}  # the incarnation that a dial there is looking for
        self._checked: set[tuple[int, int]] = set()  # such searches that had a clear answer
        self._stuck_s = self.loop.now  # since when all are linked, and yet no epoch forms
        self._rng = network.rng
        for rank, sock in zip(own.schedulers, sockets, strict=True):
            network.accept(
                sock, PURPOSE, self._admit, partial(self._called, rank), [own.ranks[rank]]
            )
        for rank in sorted(self.missing):
            if rank > own.rank:  # so that its first call need not be refused
                self._dial(rank, b"")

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
        if self.missing or not settled:
            self._stuck_s = now
        elif now - self._stuck_s > SUSPECT_S:
            self._stuck_s = now
            for rank in [rank for link in self.links.values() for rank in link.schedulers]:
                self._dial(rank, b"")

    def tick(self) -> None:
        if not (self.missing or self._dials):
            return
        now = self.loop.now
        for peer, dial in list(self._dials.items()):
            # The limit is for each round trip and not for the whole handshake, or a slow link could
            # never open.
            if now - dial.heard_s > SUSPECT_S:
                dial.abandon()
                self._failed(peer, Refusal("no answer", final=False))
        for peer, redial_s in enumerate(self._redial_s):
            if peer in self.missing and now >= redial_s:
                self._dial(peer, self._greeting)

    def _dial(self, peer: int, greeting: bytes) -> None:
        if peer not in self._dials:
            opened = partial(self._opened if greeting else self._answered, peer)
            failed = partial(self._failed, peer)
            address = self._addresses[peer]
            self._dials[peer] = self._network.dial(address, PURPOSE, greeting, opened, failed)

    def _answered(self, peer: int, connection: Link, data: bytes) -> None:
        found = self._found[peer] = msgpack.decode(data, type=Greeting).schedulers.get(peer, -1)
        self._dials.pop(peer).abandon()
        self._end_search(peer, answered=True)
        for link in list(self.links.values()):
            if link.schedulers.get(peer, found) != found:
                link.connection.close("replaced")

    def _opened(self, peer: int, connection: Link, data: bytes) -> None:
        greeting = msgpack.decode(data, type=Greeting)
        if peer not in greeting.schedulers:
            refusal = Refusal(f"another rank, {greeting.rank}, listens at its address")
        elif peer != greeting.rank:
            refusal = Refusal(f"it shares rank {greeting.rank}'s executor", final=False)
        elif not self._may_serve(greeting):
            refusal = Refusal(CLAIMS_TOO_MUCH, final=False)
        else:
            del self._dials[peer]
            return self._link(greeting, connection)
        self._dials[peer].abandon()
        self._failed(peer, refusal)

    def _may_serve(self, other: Greeting) -> bool:
        """Whether its ranks rise, and are neither ours nor beyond the replica."""
        others = set(range(self.size)).difference(self._own.schedulers)
        return [each.rank for each in other.served] == sorted(others & set(other.schedulers))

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
            self._checked.add((peer, incarnation))

    def _link(self, greeting: Greeting, connection: Link) -> None:
        ranks = set(greeting.schedulers)
        for old in list(self.links.values()):
            if not ranks.isdisjoint(old.schedulers):
                old.connection.close("replaced")
        self.links[greeting.rank] = _PeerLink(self, greeting, connection)
        self.missing -= ranks
        for rank in ranks:
            self.troubles.pop(rank, None)
        self.listener.link_up(greeting)

    def _admit(self, data: bytes) -> bytes | Refusal:
        if not data:  # a peer only checks who listens here
            return self._greeting
        greeting = msgpack.decode(data, type=Greeting)
        if refusal := self._mismatch(greeting) or self._vouch(greeting):
            if self._own.rank < greeting.rank:
                trouble = Refusal(f"turned away: {refusal.reason}", False)
                self.troubles |= dict.fromkeys(greeting.schedulers, trouble)
            return refusal
        return self._greeting

    def _called(self, rank: int, connection: Link, data: bytes) -> None:
        if data and rank == self._own.rank:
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
        if own.key_id != other.key_id:
            return Refusal(
                f"ranks {own.rank} and {other.rank} differ in their first encryption key"
            )
        holders = {shard: each.rank for each in own.served for shard in shards_in(each.holding)}
        for each in other.served if own.slice_bytes != other.slice_bytes else ():
            if both := holders.keys() & shards_in(each.holding):
                ranks = f"ranks {holders[min(both)]} and {each.rank}"
                return Refusal(f"{ranks} give the same shard, but their slices differ in size")
        if not own.rank < other.rank < len(own.ranks):
            return Refusal(f"another replica or order of ranks: rank {own.rank} listens there")
        if not self._may_serve(other):
            return Refusal(CLAIMS_TOO_MUCH, final=False)
        return None

    def _vouch(self, other: Greeting) -> Refusal | None:
        """A caller is admitted once we have dialled our own address for each of its ranks and found
        it there. Ranks may know each other by different names, so their lists may differ."""
        unseen = [rank for rank, name in other.schedulers.items() if self._found.get(rank) != name]
        if not unseen:
            return None
        checked = (unseen[0], other.incarnation) in self._checked
        for rank in unseen:
            if rank not in self._dials:  # an earlier dial may have begun before the caller did
                self._sought[rank] = other.incarnation
            self._dial(rank, b"")
        own = self._own
        expects = f"rank {own.rank} expects its rank {unseen[0]} at {own.ranks[unseen[0]]}"
        if other.ranks == own.ranks:  # the address may be about to lead to it
            return Refusal(f"{expects}, and has not found this process there", final=False)
        return Refusal(f"another replica: {expects}", final=checked)
