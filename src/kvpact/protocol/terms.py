"""What a call says beyond its keys."""

from typing import Annotated

from msgspec import Meta, Struct

from kvpact.keys.identity import MAX_TENANT_CHARS, TENANT_BYTES
from kvpact.protocol.keeping import Amendment
from kvpact.protocol.revocations import MAX_ERA
from kvpact.protocol.version import OLDEST_LEVEL, TERMS_LEVEL

MAX_TERM_S = 365 * 86400
MAX_COPIES = 2

Tenant = Annotated[bytes, Meta(max_length=TENANT_BYTES)]
"""A `tenant_id`, or nothing for the calls that name no tenant."""
Era = Annotated[int, Meta(ge=0, le=MAX_ERA)]
_Seconds = Annotated[float, Meta(ge=0, le=MAX_TERM_S)]


class Terms(Struct, array_like=True, frozen=True, gc=False):
    """All ranks must give the same. A call that says nothing has None in place of this."""

    tenant: Tenant = b""
    # For people. It is empty if the keys carry the tenant, since they have only its id.
    tenant_name: Annotated[str, Meta(max_length=MAX_TENANT_CHARS)] = ""
    retain_s: _Seconds = 0.0
    expire_s: _Seconds | None = None
    copies: Annotated[int, Meta(ge=1, le=MAX_COPIES)] = 1
    wait_s: _Seconds = 0.0
    era: Era | None = None  # only of a copy. A new write gets its era from the node
    is_peek: bool = False  # of a walk that is to change nothing

    def __post_init__(self) -> None:
        if len(self.tenant) not in (0, TENANT_BYTES):
            raise ValueError(f"a tenant's id has {TENANT_BYTES} bytes")

    @property
    def amendment(self) -> Amendment | None:
        """What they ask of a write that is stored already."""
        has_times = self.retain_s or self.expire_s is not None
        return Amendment(self.retain_s, self.expire_s) if has_times else None

    @property
    def least_level(self) -> int:
        """That must be in force on a node, for it to keep these with a write. Retention needs
        none, since a node may always refuse that."""
        binds = self.tenant or self.expire_s is not None or self.copies > 1
        return TERMS_LEVEL if binds else OLDEST_LEVEL


NO_TERMS = Terms()
"""What None stands for."""
