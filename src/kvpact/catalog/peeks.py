"""A router's question, and its answer."""

from collections.abc import Iterable
from dataclasses import dataclass
from string import hexdigits
from typing import NamedTuple

from kvpact.client.arguments import checked_hashes
from kvpact.client.results import Reason
from kvpact.keys.identity import ID_BYTES, tenant_id
from kvpact.sizes import MAX_KEYS

MAX_PEEK_BLOCKS = 16 * MAX_KEYS
TIMEOUT_S = 1.0


@dataclass(frozen=True, slots=True)
class Peek:
    """How much of a chain the store held a moment ago. Nothing is reserved."""

    leading_hits: int
    reason: Reason | None  # why the next block missed. Unless it is `absent`, more may be stored


class Question(NamedTuple):
    identity: bytes
    tenant: bytes
    hashes: tuple[bytes, ...]
    prefetches: bool
    timeout_s: float

    @classmethod
    def checked(
        cls,
        identity: bytes,
        tenant: str | None,
        hashes: Iterable[bytes],
        prefetches: bool,
        timeout_s: float,
    ) -> "Question":
        if not 0 < timeout_s <= 3600:
            raise ValueError(f"timeout_s is above 0 and at most 3600, not {timeout_s}")
        if len(hashes := checked_hashes(hashes)) > MAX_PEEK_BLOCKS:
            raise ValueError(f"a chain has at most {MAX_PEEK_BLOCKS} hashes, not {len(hashes)}")
        return cls(identity, tenant_id(tenant), hashes, prefetches, float(timeout_s))


def parse_identity(identity: str) -> bytes:
    if not isinstance(identity, str):
        raise TypeError(f"an identity is a str, not {type(identity).__name__}")
    if len(digits := identity.strip()) != 2 * ID_BYTES or digits.strip(hexdigits):
        raise ValueError(
            f"{identity!r:.80} is no identity; give `executor.identity`, or the {2 * ID_BYTES} hex "
            "digits that `kvpact status --identities` shows"
        )
    return bytes.fromhex(digits)
