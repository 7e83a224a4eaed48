"""Which weights a rank's blocks belong to.

A private name is a digest of one random token from each rank, drawn when the rank opened or last
switched. Once any rank has made a call under a name, its tokens are spent and make no other name.
So the next name forms only after every rank has switched or opened again, and nothing is counted.
"""

from collections.abc import Callable

from msgspec import msgpack, structs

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
        # What the executor last offered: as read, decoded, and as a name.
        self._offer_data, self._offer = b"", PrivateName()
        self._offered_name: str | None = None

    @property
    def name(self) -> str | None:
        """The name that a call would be made under now."""
        if self._token.own and self._offered().known:
            # A rank keeps the name that it has used, or has none if a peer has moved on.
            return self._offered_name if self.in_use in (None, self._offered_name) else None
        return self.in_use

    @property
    def announced(self) -> bool:
        """Whether the ranks have told each other all that a private name depends on."""
        return self.in_use is not None or self._offered().known

    def use(self) -> str | None:
        """The same as `name`, for a call that is being made. It spends a private name's tokens."""
        name = self.name
        if name and name != self.in_use:
            self._enter(name, structs.replace(self._token, spent=self._offer.tokens))
        return name

    def switch(self, name: str | None) -> None:
        if name is not None and name == self.in_use:
            return
        if self.in_use is not None:
            self.left.add(self.in_use)
        self._channel.words[GENERATION_PRIVATE] = name is None
        self._channel.words[GENERATION_RETIRED] = 0
        own = b"" if name else self._random_bytes(ID_BYTES)
        self._enter(name, structs.replace(self._token, own=own))

    def _enter(self, name: str | None, token: Token) -> None:
        self.in_use, self.id = name, generation_id(name or "")
        token.name = (name or "")[:200].encode(errors="replace").decode()
        self._token = token
        self._channel.token.put(msgpack.encode(token))
        self._changed()

    def _offered(self) -> PrivateName:
        data = self._channel.private_name.get()
        if data and data != self._offer_data:
            self._offer_data, self._offer = data, _decode(data)
            self._offered_name = _private_name(self._offer.tokens)
        return self._offer if self._offer.own == self._token.own else PrivateName()


def _private_name(tokens: tuple[bytes, ...]) -> str | None:
    return "private-" + digest(*tokens).hex() if tokens else None
