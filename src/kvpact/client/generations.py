"""Which weights a rank's blocks belong to.

A replica may return to a name that it has left, as in A, B, A. A request that was matched during
the first A may have been computed in part under B, so its keys must stay refused, while keys from
replicas that stayed on A are sound. So a placed key says in which *visit* it was matched: the time
between two switches of one replica.

Each rank draws a number when it opens or switches. A visit's number combines those of all ranks,
and is agreed with each match, so the ranks need not count alike or remember anything over a
restart. Two visits that draw one number cost a refusal, and never a wrong block.
"""

from kvpact.ipc.channel import GENERATION_PRIVATE, GENERATION_RETIRED, Channel
from kvpact.keys.forms import VISIT_BYTES
from kvpact.keys.identity import ID_BYTES, digest, generation_id

MAX_NAME_CHARS = 1024
_LOGGED_CHARS = 200


def check_name(name: str | None, ranks: int = 1) -> None:
    if name is not None and not isinstance(name, str):
        raise TypeError(f"a generation is a str or None, not {type(name).__name__}")
    if name is not None and not 0 < len(name) <= MAX_NAME_CHARS:
        raise ValueError(f"a generation's name has 1 to {MAX_NAME_CHARS} characters")
    if name is None and ranks > 1:
        raise ValueError(
            "a replica of several ranks must name its weights, so its generation cannot be None. "
            "If they have no name, make one up on one rank, such as uuid.uuid4().hex, and send it "
            "to the others: when the replica opens, and for each update of the weights"
        )


class Generations:
    def __init__(self, channel: Channel, seed: bytes, name: str | None) -> None:
        """`seed` is random."""
        self.name, self.id = "", b""
        self.switches = 0
        self.draw = 0  # this rank's part in the visit's number
        self._channel = channel
        self._seed = seed
        self._names: set[str] = set()  # that it has had
        self._visits: set[int] = set()  # since the last switch. A peer's restart begins another
        self._left_visits: set[int] = set()
        self._last_current: bytes | None = None  # an origin, which nearly every call has
        self.switch(name)

    def matched(self, visit: int) -> None:
        self._visits.add(visit)

    def is_current(self, origin: bytes) -> bool:
        """Whether keys with this origin may be used."""
        if origin != self._last_current:
            visits, named = memoryview(origin[:-ID_BYTES]).cast("I"), origin[-ID_BYTES:]
            if not (named == self.id and self._left_visits.isdisjoint(visits)):
                return False
            self._last_current = origin
        return True

    def check_fresh(self, name: str | None) -> None:
        if name in self._names:
            raise ValueError(
                f"generation {name!r} {'is the current one' if name == self.name else 'was left'}"
                ", so new weights would hit its old blocks. Give them a new name, or pass "
                "same_weights=True if it means the weights that it meant before. Work is refused "
                "until switch_generation succeeds"
            )

    def check_never_switched(self) -> None:
        """Only then is it known which weights an offload that names none was computed under."""
        if self.switches > 1:  # the first is the opening
            raise ValueError(
                "plain keys do not say which weights computed their bytes, and this executor has "
                "had several. Pass generation=NAME, with the name that `executor.generation` had "
                "when the computing began"
            )

    def switch(self, name: str | None) -> None:
        """No call is open. None takes a private name, which no other replica has. An exception may
        end it at any line, and work is then refused until it has run again."""
        self._last_current = None
        self._left_visits |= self._visits
        self._visits.clear()
        self.switches += 1
        self.draw = int.from_bytes(digest("visit", self._seed, self.switches, size=VISIT_BYTES))
        self._channel.words[GENERATION_PRIVATE] = name is None
        self._channel.words[GENERATION_RETIRED] = 0
        name = name or "private-" + digest("name", self._seed, self.switches).hex()
        self._channel.generation.put(name[:_LOGGED_CHARS].encode(errors="replace"))
        self.name, self.id = name, generation_id(name)
        self._names.add(name)
