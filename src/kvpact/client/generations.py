"""Which weights a rank's blocks belong to.

A private name is a digest of one random token from each rank, drawn when the rank opened or last
switched. Once any rank has made a call under a name, its tokens are spent and make no other name.
So the next name forms only after every rank has switched or opened again, and nothing is counted.
"""

from collections.abc import Callable

from msgspec import msgpack

from kvpact.identity import ID_BYTES, digest, generation_id
from kvpact.ipc.channel import GENERATION_PRIVATE, GENERATION_RETIRED, Channel
from kvpact.ipc.records import PrivateName, Token

MAX_NAME_CHARS = 1024

_decode = msgpack.Decoder(PrivateName).decode


def check_name(name: str | None) -> None:
    if name is not None and not isinstance(name, str):
        raise TypeError(f"a generation is a str or None, not {type(name).__name__}")
    if name is not None and not 0 < len(name) <= MAX_NAME_CHARS:
        raise ValueError(f"a generation's name has 1 to {MAX_NAME_CHARS} characters")


class Generations:
    def __init__(
        self, channel: Channel, random_bytes: Callable[[int], bytes], changed: Callable[[], object]
    ) -> None:
        """`changed` tells the executor to read the token again."""
        self.in_use: str | None = None  # None until a private name has formed and been used
        self.id = b""  # of that name
        self.left: set[str] = set()
        self._channel = channel
        self._random_bytes = random_bytes
        self._changed = changed
        self._token = Token()

    @property
    def name(self) -> str | None:
        """The name that a call would be made under now."""
        return self.in_use or _private_name(self._offered().tokens)

    @property
    def announced(self) -> bool:
        """Whether the ranks have told each other all that a private name depends on."""
        return self.in_use is not None or self._offered().known

    def use(self) -> None:
        """A call is being made, so a private name that has formed stays until the next switch."""
        tokens = self._offered().tokens
        if name := _private_name(tokens):
            self._enter(name, self._token.own, tokens)

    def switch(self, name: str | None) -> None:
        if name is not None and name == self.in_use:
            return
        if self.in_use is not None:
            self.left.add(self.in_use)
        self._channel.words[GENERATION_PRIVATE] = name is None
        self._channel.words[GENERATION_RETIRED] = 0
        self._enter(name, b"" if name else self._random_bytes(ID_BYTES), self._token.spent)

    def _enter(self, name: str | None, own: bytes, spent: tuple[bytes, ...]) -> None:
        self.in_use, self.id = name, generation_id(name or "")
        label = (name or "")[:200].encode(errors="replace").decode()
        self._token = Token(label, own, spent)
        self._channel.token.put(msgpack.encode(self._token))
        self._changed()

    def _offered(self) -> PrivateName:
        data = self._channel.private_name.get()
        offered = _decode(data) if data else PrivateName()
        return offered if offered.own == self._token.own else PrivateName()


def _private_name(tokens: tuple[bytes, ...]) -> str | None:
    return "private-" + digest(*tokens).hex() if tokens else None
