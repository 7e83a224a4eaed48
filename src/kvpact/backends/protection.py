"""What protects an executor's slices beyond its links. See docs/security.md."""

from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from kvpact.keys.keyring import Keyring
from kvpact.net.transfer import Decrypted
from kvpact.protocol import codes

OLD_KEY, UNTAGGED = "old_key", "untagged"
outdated_slices: Counter[str] = Counter({OLD_KEY: 0, UNTAGGED: 0})
"""Those that this process has reloaded, though they lack the protection of what it writes."""

_CODES = {
    Decrypted.BY_FIRST_KEY: codes.HIT,
    Decrypted.BY_OTHER_KEY: codes.HIT,
    Decrypted.UNKNOWN_KEY: codes.WRONG_KEY,
    Decrypted.DAMAGED: codes.CHECKSUM,
}
_TO_CODES = bytes.maketrans(bytes(_CODES), bytes(_CODES.values()))


class Protection(Struct, frozen=True):
    keyring: Keyring | None = None
    secret: bytes = b""  # for a store that cannot prove it

    def __repr__(self) -> str:
        return f"<Protection by {self.keyring}>"


UNPROTECTED = Protection()


def judge_decrypted(outcomes: Sequence[int]) -> bytes:
    """A code for each `Decrypted`."""
    packed = bytes(iter(outcomes))
    outdated_slices[OLD_KEY] += packed.count(Decrypted.BY_OTHER_KEY)
    return packed.translate(_TO_CODES)
