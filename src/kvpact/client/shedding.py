"""Which new requests are turned away under overload.

A chat whose last request was refused has nothing to reload, so whole conversations are turned away
and the others are served whole. A conversation is known by an early block that few others have: it
lies past any shared prompt, and is the same in each of its requests. All ranks see the same
requests, and so choose alike. Where they do not, it costs that one request.

The conversations of a tenant that floods the replica are turned away before any others.
"""

from collections import OrderedDict
from collections.abc import Sequence

from xxhash import xxh3_64_intdigest

from kvpact.health.floods import Floods
from kvpact.ipc.channel import SHARES
from kvpact.sizes import MAX_KEYS

REQUESTS_A_REVIEW = 32
SHARE_STEPS = 8  # coarse, so that ranks agree although their calls come in different orders
RECENT_BLOCKS = 4096
SHARED_BY = 4  # conversations. Such a block is a prompt's, whose users must not all go at once
# The positions that are looked at. Each is a quarter further on, so a long chain costs few more.
POSITIONS = sorted({int(1.25**step) - 1 for step in range(64) if 1.25**step <= MAX_KEYS})


def lot(name: bytes) -> int:
    """A number below SHARES. Requests with the lowest are turned away first."""
    return xxh3_64_intdigest(name) % SHARES


class TenantLots:
    def __init__(self) -> None:
        self.any_tenant = False
        self._floods = Floods(REQUESTS_A_REVIEW)

    def note(self, tenant: bytes) -> None:
        """Of each new request, from the first that has a tenant on."""
        self.any_tenant = True
        self._floods.count(tenant, 1)

    def lot(self, name: bytes, tenant: bytes) -> int:
        """As `lot`, and as evenly spread. But those who flood get the lowest."""
        steps = min(round(self._floods.flooding_share * SHARE_STEPS), SHARE_STEPS - 1)
        if not (steps and self._floods.is_contested):
            return lot(name)
        if tenant in self._floods.flooding:
            return lot(name) * steps // SHARE_STEPS
        return (SHARES * steps + lot(name) * (SHARE_STEPS - steps)) // SHARE_STEPS


class Conversations:
    def __init__(self) -> None:
        # For each block: how many conversations had it, and the latest chain's length and last
        # block but one. The very last may be a partial one, which the next request replaces.
        self._recent: OrderedDict[bytes, tuple[int, int, bytes]] = OrderedDict()

    def identify(self, hashes: Sequence[bytes]) -> bytes | None:
        """Note a chain, and return the block that its conversation is known by, if it has one."""
        recent, length, own = self._recent, len(hashes), None
        mark = hashes[max(length - 2, 0)]
        for at in POSITIONS:
            if at >= length:
                break
            block = hashes[at]
            users, last_length, last_mark = recent.pop(block, (0, length, b""))
            goes_on = length > last_length and hashes[max(last_length - 2, 0)] == last_mark
            users += not goes_on
            recent[block] = users, length, mark
            if own is None and users < SHARED_BY:
                own = block
            if not last_mark and not at:  # most chains are new, and those cost one entry
                break
        while len(recent) > RECENT_BLOCKS:
            recent.popitem(last=False)
        return own
