"""Keeps a node of a fixed list from serving plain keys that another node has replaced.

A name, a proxy or a NAT may lead to node A, then to B, then to A again. Nobody decides who may
serve an address of a fixed list, so the node asks the address itself. It keeps dialling each such
address that callers use, and serves plain keys there only during a *term*: a time in which its
dials show that no other node is there.

- A term lasts TERM_S from the last dial that found the node itself. It ends at once if a dial finds
  another. A node that is paused, or cut off from the address, lets it run out.
- Dials count only once they have found the node for longer than GAP_S. An address that comes back
  for less may do so between two dials of the node that has it now.
- A term begins once the node has found itself there for NEWCOMER_S. So any other node's has ended.
- The index knows a plain key by a name that depends on the term, so each term starts empty.
- The next process at the same socket goes on in the terms that have not run out.

Placed keys are written once, and need no term. Nor does the node's own IP address, for which the
kernel vouches (see `own_addresses`).
"""

import logging
from collections import OrderedDict, deque
from collections.abc import Callable
from math import inf
from random import Random
from typing import Protocol

from msgspec import Struct

from kvpact.identity import ID_BYTES
from kvpact.store.segment import salted
from kvpact.store.staging import NOT_SERVED
from kvpact.timing import GAP_S, NEWCOMER_S, SUSPECT_S, TERM_CHECK_S, TERM_S
from kvpact.wire.links import Link, Network, Refusal
from kvpact.wire.store_messages import PURPOSE, WHO_ANSWERS

OPEN_DIALS = 1 + round(GAP_S / TERM_CHECK_S)  # the oldest is given up when another begins
MAX_ADDRESSES = 16  # a node is called by one in each list that names it
NO_SALT = b""
# Stands for another machine's loopback address. The node cannot dial that, so it gets no term.
THROUGH_A_TUNNEL = "tunnel:1"
ONLY_PLACED_KEYS = (
    "serving only placed keys at %s. If no other node can ever answer there, start this one with "
    "--fixed-address"
)

OwnSalt = Callable[[str], bytes | None]
"""What to mix into the plain keys that come by an address. None if it is not the node's own."""

log = logging.getLogger(__name__)


class SavedTerm(Struct, array_like=True, frozen=True):
    salt: bytes
    until_s: float


class Keeper(Protocol):
    """Keeps terms for the next process. One that it gives back late or stale has simply run out."""

    terms: dict[str, SavedTerm]  # of the last process, by address

    def save_terms(self, terms: dict[str, SavedTerm]) -> None: ...


class _Streak:
    """The latest dials that found the node itself, with no gap between them."""

    def __init__(self) -> None:
        self.first_s = inf  # when the first ended
        self.last_s = -inf  # when the last began

    def add(self, dialled_s: float, now: float) -> float:
        """Returns for how long they have surely found that."""
        if now - self.last_s > GAP_S:
            self.first_s = now
        self.last_s = max(self.last_s, dialled_s)
        return self.last_s - self.first_s


class Term:
    """What the dials of one address have shown. Times are on a clock that counts pauses."""

    def __init__(self, rng: Random, saved: SavedTerm | None, began: Callable[[], None]) -> None:
        self._rng, self._began = rng, began
        self._salt, self._until_s = (saved.salt, saved.until_s) if saved else (NO_SALT, -inf)
        self._itself = _Streak()
        self._other_s = -inf  # when it last found another node
        self.elsewhere_s = inf  # since when the address has led to others

    @property
    def saved(self) -> SavedTerm:
        return SavedTerm(self._salt, max(self._until_s, 0))

    def salt(self, now: float) -> bytes | None:
        return self._salt if now < self._until_s else None

    def is_coming(self, now: float) -> bool:
        """Whether the node is finding itself, and only waits for another's term to end."""
        return now >= self._until_s and now - self._itself.last_s < SUSPECT_S

    def found_itself(self, dialled_s: float, now: float) -> None:
        if dialled_s <= self._other_s:
            return
        self.elsewhere_s = inf
        for_s = self._itself.add(dialled_s, now)
        in_time = self._itself.first_s < self._until_s  # before another node's term could begin
        if for_s > (GAP_S if in_time else NEWCOMER_S):
            self._until_s = self._itself.last_s + TERM_S
            if not in_time:
                self._salt = self._rng.randbytes(ID_BYTES)
                self._began()  # to save it before a block is stored under it

    def found_another(self, now: float) -> None:
        self._until_s, self._other_s = -inf, now
        self._itself = _Streak()
        self.elsewhere_s = min(self.elsewhere_s, now)

    def stood_still(self, lost_s: float) -> None:
        """As a pause of that length, just now."""
        self._until_s -= lost_s
        self._itself = _Streak()


class _Dial:
    def __init__(self, network: Network, address: str, own_greeting: bytes, term: Term) -> None:
        self._clock, self._own_greeting, self._term = network.clock, own_greeting, term
        self._dialled_s = network.clock()
        self._attempt = network.dial(address, PURPOSE, WHO_ANSWERS, self._opened, self._failed)

    def give_up(self) -> None:
        self._attempt.abandon()

    def _opened(self, link: Link, greeting: bytes) -> None:
        link.close("checked", reset=False)  # a proxy may log each reset
        if greeting == self._own_greeting:
            self._term.found_itself(self._dialled_s, self._clock())
        else:
            self._term.found_another(self._clock())

    def _failed(self, refusal: Refusal) -> None:
        if refusal.final:
            self._term.found_another(self._clock())


class _Address:
    def __init__(self, network: Network, address: str, own_greeting: bytes, term: Term) -> None:
        self.term = term
        self._network, self._address, self._own_greeting = network, address, own_greeting
        self._dials: deque[_Dial] = deque()
        self._known_s = network.clock()
        self._served: bool | None = None  # as last logged

    @property
    def is_starting(self) -> bool:
        now = self._network.clock()
        is_new = self.term.salt(now) is None and now - self._known_s < SUSPECT_S
        return is_new or self.term.is_coming(now)

    def dial(self) -> None:
        if len(self._dials) == OPEN_DIALS:
            self._dials.popleft().give_up()
        self._dials.append(_Dial(self._network, self._address, self._own_greeting, self.term))
        self._log(self.term.salt(self._network.clock()) is not None)

    def close(self) -> None:
        for dial in self._dials:
            dial.give_up()

    def _log(self, serves: bool) -> None:
        if serves == self._served or (self._served is None and not serves and self.is_starting):
            return
        self._served = serves
        if serves:
            log.info("serving plain keys at %s", self._address)
        else:
            where = f"{self._address}, until dialling it shows that it leads here"
            log.warning(ONLY_PLACED_KEYS, where)


class Terms:
    def __init__(
        self, network: Network, own_greeting: bytes, own_salt: OwnSalt, keeper: Keeper | None
    ) -> None:
        self._network, self._own_greeting, self._own_salt = network, own_greeting, own_salt
        self._addresses: OrderedDict[str, _Address] = OrderedDict()  # the last one called is last
        self._keeper = keeper
        self._warned_of_tunnel = False
        self._due_s = -inf
        for address, saved in keeper.terms.items() if keeper else ():
            if network.clock() < saved.until_s:
                self._watch(address, saved)

    def called_at(self, address: str) -> bool:
        """A caller has dialled this address. True if a term there is about to begin."""
        if self._own_salt(address) is not None:
            return False
        if address == THROUGH_A_TUNNEL:
            if not self._warned_of_tunnel:
                self._warned_of_tunnel = True
                log.warning(ONLY_PLACED_KEYS, "another machine's localhost, which it cannot check")
            return False
        if address not in self._addresses:
            self._watch(address, None)
        self._addresses.move_to_end(address)
        if len(self._addresses) > MAX_ADDRESSES:
            self._addresses.popitem(last=False)[1].close()
        return self._addresses[address].is_starting

    def tick(self) -> None:
        if not self._addresses or (now := self._network.clock()) < self._due_s:
            return
        self._due_s = now + TERM_CHECK_S
        for address in self._addresses.values():
            address.dial()
        self._save()

    def stood_still(self, lost_s: float) -> None:
        """The node's clock has lost so much time."""
        for address in self._addresses.values():
            address.term.stood_still(lost_s)
        self._due_s = -inf

    def is_own(self, address: str) -> bool:
        """Whether it serves plain keys there with no term."""
        return address not in self._addresses and self._own_salt(address) is not None

    def elsewhere_s(self, address: str) -> float:
        """Since when the address has led to another node, or else `inf`."""
        return self._addresses[address].term.elsewhere_s if address in self._addresses else inf

    def names(self, address: str, blocks: list[bytes], to_drop: bool = False) -> list[bytes]:
        """What the index calls these plain keys, or NOT_SERVED. To drop one needs no term."""
        # An address with a term may become the node's own for a while. If the names followed that,
        # they would come back afterwards, and their replaced writes with them.
        if watched := self._addresses.get(address):
            salt = watched.term.saved.salt if to_drop else watched.term.salt(self._network.clock())
        else:
            salt = self._own_salt(address)
        if salt is None:
            return [NOT_SERVED] * len(blocks)
        return salted(b"".join(blocks), salt * len(blocks)) if salt else blocks

    def _watch(self, address: str, saved: SavedTerm | None) -> None:
        term = Term(self._network.rng, saved, self._save)
        self._addresses[address] = _Address(self._network, address, self._own_greeting, term)

    def _save(self) -> None:
        if self._keeper:
            self._keeper.save_terms({name: at.term.saved for name, at in self._addresses.items()})
