"""Which weights a rank's blocks belong to.

With `generation=None` a replica takes a *private* name, which no other replica has. Each rank draws
a random token when it opens or switches, and the name is a digest of all the tokens. Once any rank
has made a call under that name, those tokens are *spent* and make no other name. So the next name
forms only after every rank has switched or opened again.

That alone would let a rank that has had two updates meet one that has had one. So each rank counts
its plain switches from a *base*, at which all held the same weights, and a name needs the same base
and count on all. A given name is a base. So is a set of *pledges*, one of every rank. A rank
pledges when it opens, and when `same_weights=True` gives the caller's word that all hold the same
weights. A pledge goes into one base only. So a rank that opens on its own has no base until its
peers pledge again: nothing else says if its weights are from before their next switch, or after.

Nor may a restarted rank count from a given name, or use a pledge that was not made for it. So a
rank has a *company*: the opening of each rank that was present when it last vouched, or else the
first that it met after that, or after opening. A given name is a base only while every rank is in
the company of every other. Pledges make one only then, or if a rank has vouched in that company.

A rank may be ahead only because it has repeated a switch, and the counts would then be level just
when the weights differ. A caller shows that it takes the ranks to be level by making calls. So a
rank that gets a call while all have switched, and it is behind, has gone *astray*: its count is not
trusted until `same_weights=True` makes it level.

Ranks vouch at their own pace. The first ones may make a name with a token that a slow rank has from
before, and spend theirs on it. The slow rank's new token is then *belated*, and *renews* that name:
its peers need not switch again. That is safe, since all have vouched for their weights.

The ranks of a new replica may switch before they have met. Their pledges then make a base once
their counts are equal, unless a call shows that the caller took them to be level before.

A replica may return to a name that it has left, as in A, B, A. Keys that it matched during the
first A must stay refused. So a placed key carries a *visit* number, which rises at each switch with
`same_weights=True`. Ranks that make the same switches thus have the same number, without talking to
each other.

A restarted rank learns the number from its peers, but only from those under the same name as
itself. A peer that is one switch ahead has a number that this rank will reach by its own switch.
"""

from collections import Counter
from collections.abc import Callable

from msgspec import msgpack, structs

from kvpact.identity import ID_BYTES, digest, generation_id
from kvpact.ipc.channel import (
    COMPANY,
    GENERATION_PRIVATE,
    GENERATION_RETIRED,
    PRESENT,
    SWITCHING,
    Channel,
)
from kvpact.ipc.records import Level, Openings, PrivateName, Token
from kvpact.keys import VISIT_BYTES
from kvpact.sizes import MAX_RANKS

MAX_NAME_CHARS = 1024
PLEDGE_BYTES = 8

_decode = msgpack.Decoder(PrivateName).decode


def check_name(name: str | None) -> None:
    if name is not None and not isinstance(name, str):
        raise TypeError(f"a generation is a str or None, not {type(name).__name__}")
    if name is not None and not 0 < len(name) <= MAX_NAME_CHARS:
        raise ValueError(f"a generation's name has 1 to {MAX_NAME_CHARS} characters")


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
        level = Level(pledge=opening.to_bytes(PLEDGE_BYTES), offered=True)
        self._token = Token(level=level, opening=opening)
        self._updates = 0  # that have been asked for, and that the next switch is to count
        self._retry_is_due = False
        self._private_spells = Counter[str]()  # that have followed each given name
        # The executor's last `PrivateName`: as read, decoded, and as the name that it makes.
        self._private_data, self._private = b"", PrivateName()
        self._formed_name: str | None = None

    @property
    def name(self) -> str | None:
        """The name that a call would be made under now."""
        if self._token.own and (private := self._read_private()).known:
            # A rank keeps the name that it has used, or has none if a peer has moved on.
            may_use = private.renewed or self.in_use in (None, self._formed_name)
            return self._formed_name if may_use else None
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
    def unvouched(self) -> bool:
        """Whether they must pass `same_weights=True`."""
        return self._read_private().unvouched

    def has_left(self, name: str, visit: int) -> bool:
        return visit <= self._left_in.get(name, -1)

    def is_current(self, origin: bytes, placed: bool) -> bool:
        """Whether keys with this origin may be used. Only placed ones come from a visit."""
        visit, named = int.from_bytes(origin[:VISIT_BYTES]), origin[VISIT_BYTES:]
        return named == self.id and (not placed or not self.has_left(self.in_use or "", visit))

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
            level = structs.replace(self._level(), offered=False)
            self._enter(name, structs.replace(self._token, spent=self._private.tokens, level=level))
        elif (
            not name and self.unvouched and (level := self._level()).since_pledge and level.offered
        ):
            level = structs.replace(level, offered=False)
            self._enter(self.in_use, structs.replace(self._token, level=level))
        elif not name and self._read_private().lapped and not self._token.level.astray:
            level = self._level()
            # Peers that have yet to vouch can still make a base with a pledge that it has vouched.
            offered = level.offered and self._token.vouched
            level = structs.replace(level, offered=offered, astray=True)
            self._enter(self.in_use, structs.replace(self._token, level=level))
        if (visit := self._peers_visit()) > self.visit:
            self._enter(self.in_use, structs.replace(self._token, visit=visit))
        return name

    def update_asked(self) -> None:
        """A plain `switch_generation(None)` has begun. It counts even if another overtakes it."""
        self._updates += not self._retry_is_due
        self._retry_is_due = False

    def update_raised(self) -> None:
        """However far it got, the caller will make it again, and that is no further update."""
        self._retry_is_due = True

    def switch(self, name: str | None, same_weights: bool = False) -> None:
        visit = max(self.visit, self._peers_visit())
        if self.in_use is not None:
            self._left_in[self.in_use] = visit
        visit += same_weights and name is not None
        self._channel.words[GENERATION_PRIVATE] = name is None
        self._channel.words[GENERATION_RETIRED] = 0
        own = b"" if name else self._random_bytes(ID_BYTES)
        level, updates, self._updates = self._level(), self._updates, 0
        if name:
            # A rank that has returned to a name is not level with one that has yet to leave it.
            spells = self._private_spells[name]
            level = Level((digest(name, spells),))
        elif same_weights:
            level = self._pledged(structs.replace(level, updates=level.updates + updates))
        elif updates:
            if self.in_use and not self._token.own:
                self._private_spells[self.in_use] += 1
            level = _updated(level, updates)
        self._retry_is_due &= not (name or same_weights)
        last = self._token
        token = structs.replace(last, own=own, visit=visit, level=level)
        token.vouched = same_weights and not name
        token.belated = token.vouched and not (last.vouched and last.own in last.spent)
        if token.vouched:
            token.vouches, token.present = token.vouches + 1, self._openings(PRESENT)
            if level.counts_from_name and token.present != self._openings(COMPANY):
                # Its count must not pass for one that a newcomer has from the same name.
                token.level = structs.replace(level, base=(own,))
        # The caller's word shows that the ranks were level, as a call under their name would.
        if not token.vouched and (private := self._read_private()).vouched:
            token.spent = private.tokens
        self._enter(name, token)

    def _openings(self, at: int) -> Openings:
        return tuple(self._channel.words[at : at + MAX_RANKS])

    def _level(self) -> Level:
        self._read_private()
        level, joined = self._token.level, self._private.joined
        return level.joining(joined) if level.pledge in joined else level

    def _pledged(self, level: Level) -> Level:
        """A pledge that stands is kept, since a peer may be making a base of it just now."""
        self._private_spells.clear()
        updates = max(level.updates, self._read_private().most_updates if level.astray else 0)
        if level.offered and not level.since_pledge:
            return structs.replace(level, updates=updates, astray=False)
        return Level(level.base, updates, self._random_bytes(PLEDGE_BYTES), offered=True)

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


def _updated(level: Level, updates: int) -> Level:
    offered = level.offered and not level.base
    since_pledge = level.since_pledge + updates
    updates += level.updates
    return structs.replace(level, updates=updates, since_pledge=since_pledge, offered=offered)


def has_generation(channel: Channel) -> bool:
    """What the scheduler's side would find: no switch is under way, and `Generations.name` is set.
    For the executor's process, which has only the channel."""
    token_data, private_data = channel.token.get(), channel.private_name.get()
    if channel.words[SWITCHING] or not token_data:
        return False
    token = msgpack.decode(token_data, type=Token)
    private = _decode(private_data) if private_data else PrivateName()
    if token.own and private.own == token.own and private.known:
        may_use = private.renewed or not token.name or token.spent == private.tokens
        return bool(private.tokens) and may_use
    return bool(token.name)


def _private_name(tokens: tuple[bytes, ...]) -> str | None:
    return "private-" + digest(*tokens).hex() if tokens else None
