"""Which weights a rank's blocks belong to.

With `generation=None` a replica takes a *private* name, which no other replica has. Each rank draws
a random token when it opens or switches, and the name is a digest of all the tokens. Once any rank
has made a call under that name, those tokens are *spent* and make no other name. So the next name
forms only after every rank has switched or opened again.

That alone would let a rank that has switched twice meet one that has switched once. So the ranks
must also have switched equally often. But a rank may be ahead only because it has repeated a
switch, and the counts would then be level just when the weights differ. A caller shows that it
takes the ranks to be level by making calls. So a rank that gets a call while all have switched, and
it is behind, has gone *astray*: its count is never trusted again. `same_weights=True` is the
caller's word that all ranks hold the same weights. It is not counted, and makes the rank level.

A replica may return to a name that it has left, as in A, B, A. Keys that it matched during the
first A must stay refused. So a placed key carries a *visit* number, which rises at each switch with
`same_weights=True`. Ranks that make the same switches thus have the same number, without talking to
each other.

A restarted rank learns the number from its peers, but only from those under the same name as
itself. A peer that is one switch ahead has a number that this rank will reach by its own switch.
"""

from collections.abc import Callable

from msgspec import msgpack, structs

from kvpact.chains import VISIT_BYTES
from kvpact.identity import ID_BYTES, digest, generation_id
from kvpact.ipc.channel import GENERATION_PRIVATE, GENERATION_RETIRED, SWITCHING, Channel
from kvpact.ipc.records import Count, PrivateName, Token

MAX_NAME_CHARS = 1024

_decode = msgpack.Decoder(PrivateName).decode


def check_name(name: str | None) -> None:
    if name is not None and not isinstance(name, str):
        raise TypeError(f"a generation is a str or None, not {type(name).__name__}")
    if name is not None and not 0 < len(name) <= MAX_NAME_CHARS:
        raise ValueError(f"a generation's name has 1 to {MAX_NAME_CHARS} characters")


def origin_of(name: str, visit: int) -> bytes:
    """What a placed key says of when it was matched."""
    return visit.to_bytes(VISIT_BYTES) + generation_id(name)


class Generations:
    def __init__(
        self,
        channel: Channel,
        opening: int,
        random_bytes: Callable[[int], bytes],
        changed: Callable[[], object],
    ) -> None:
        """`changed` tells the executor to read the token again."""
        self.in_use: str | None = None  # None until a private name has formed and been used
        self.id = b""  # of that name
        self._left_in: dict[str, int] = {}  # the visit in which each name was last left
        self._channel = channel
        self._random_bytes = random_bytes
        self._changed = changed
        self._token = Token(count=Count(opening))
        # The executor's last `PrivateName`: as read, decoded, and as the name that it makes.
        self._private_data, self._private = b"", PrivateName()
        self._formed_name: str | None = None

    @property
    def name(self) -> str | None:
        """The name that a call would be made under now."""
        if self._token.own and self._read_private().known:
            # A rank keeps the name that it has used, or has none if a peer has moved on.
            return self._formed_name if self.in_use in (None, self._formed_name) else None
        return self.in_use

    @property
    def announced(self) -> bool:
        """Whether the ranks have told each other all that a private name depends on."""
        return self.in_use is not None or self._read_private().known

    @property
    def visit(self) -> int:
        return self._token.visit

    @property
    def awaited(self) -> tuple[int, ...]:
        """The ranks that must switch before a private name can form."""
        return self._read_private().awaited

    @property
    def astray(self) -> tuple[int, ...]:
        """Those of them that must pass `same_weights=True`."""
        return self._read_private().astray

    def has_left(self, name: str, visit: int) -> bool:
        return visit <= self._left_in.get(name, -1)

    def is_current(self, origin: bytes) -> bool:
        """Whether placed keys with this origin may be used."""
        visit, named = int.from_bytes(origin[:VISIT_BYTES]), origin[VISIT_BYTES:]
        return named == self.id and not self.has_left(self.in_use or "", visit)

    def check_fresh(self, name: str | None) -> None:
        if name is not None and (name == self.in_use or name in self._left_in):
            raise ValueError(
                f"generation {name!r} {'is the current one' if name == self.in_use else 'was left'}"
                ", so new weights would hit its old blocks. Give them a new name, or pass "
                "same_weights=True if it means the weights that it meant before. Work is refused "
                "until switch_generation succeeds"
            )

    def use(self) -> str | None:
        """The same as `name`, for a call that is being made. It spends a private name's tokens."""
        name = self.name
        if name and name != self.in_use:
            tokens, level = self._private.tokens, self._private.level
            self._enter(name, structs.replace(self._token, spent=tokens, level=level))
        elif not name and not self._token.astray and self._is_lapped():
            self._enter(self.in_use, structs.replace(self._token, astray=True))
        if (visit := self._peers_visit()) > self.visit:
            self._enter(self.in_use, structs.replace(self._token, visit=visit))
        return name

    def switch(self, name: str | None, same_weights: bool = False) -> None:
        visit = max(self.visit, self._peers_visit())
        if self.in_use is not None:
            self._left_in[self.in_use] = visit
        visit += same_weights and name is not None
        self._channel.words[GENERATION_PRIVATE] = name is None
        self._channel.words[GENERATION_RETIRED] = 0
        own = b"" if name else self._random_bytes(ID_BYTES)
        token = structs.replace(self._token, own=own, visit=visit)
        token.vouched = same_weights and not name
        # The caller's word shows that the ranks were level, as a call under their name would.
        if not token.vouched and (private := self._read_private()).vouched:
            token.spent, token.level = private.tokens, private.level
        switches = token.count.switches + 1
        if name:
            token.count = Count(token.count.opening, switches, generation_id(name), switches)
        elif same_weights:
            token.count = self._read_private().caught_up or token.count
        else:
            token.count = structs.replace(token.count, switches=switches)
        token.astray &= not (name or same_weights)
        self._enter(name, token)

    def _is_lapped(self) -> bool:
        private = self._read_private()
        return private.uneven and private.caught_up is not None

    def _enter(self, name: str | None, token: Token) -> None:
        name_id = generation_id(name or "")
        token.name = (name or "")[:200].encode(errors="replace").decode()
        token.visited = b"" if token.own else name_id
        self.in_use, self.id, self._token = name, name_id, token
        self.publish()
        self._changed()

    def publish(self) -> None:
        self._channel.token.put(msgpack.encode(self._token))

    def _peers_visit(self) -> int:
        self._read_private()
        visits = self._private.visits
        return visits.get(self._token.visited, 0) if visits else 0

    def _read_private(self) -> PrivateName:
        data = self._channel.private_name.get()
        if data and data != self._private_data:
            self._private_data, self._private = data, _decode(data)
            self._formed_name = _private_name(self._private.tokens)
        return self._private if self._private.own == self._token.own else PrivateName()


def has_generation(channel: Channel) -> bool:
    """What the scheduler's side would find: no switch is under way, and `Generations.name` is set.
    For the executor's process, which has only the channel."""
    token_data, private_data = channel.token.get(), channel.private_name.get()
    if channel.words[SWITCHING] or not token_data:
        return False
    token = msgpack.decode(token_data, type=Token)
    private = _decode(private_data) if private_data else PrivateName()
    if token.own and private.own == token.own and private.known:
        return bool(private.tokens) and (not token.name or token.spent == private.tokens)
    return bool(token.name)


def _private_name(tokens: tuple[bytes, ...]) -> str | None:
    return "private-" + digest(*tokens).hex() if tokens else None
