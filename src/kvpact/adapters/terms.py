"""The tenant, retention, expiry and copies that a server or one of its requests asks for.

A request's values come from a client. One that is wrong must neither stop the server nor be
ignored, since a tenant that is ignored shares its blocks with everyone. So such a request is
served without the store, and shares nothing through the engine's own cache either.
"""

import json
import logging
import time
from collections.abc import Mapping
from math import inf
from typing import Annotated, Any

import msgspec

from kvpact.client.results import Completion, MissCause, Reason
from kvpact.keys.identity import tenant_id
from kvpact.protocol.terms import MAX_COPIES, MAX_TERM_S

PREFIX = "kvpact_"  # of these names in a request
MARK = "kvpact"  # an argument that `entrance.py` adds: what is wrong with the terms, or ""
SALT_PREFIX = "kvpact:"
ANSWERS = {None, Reason.ABSENT, Reason.RETIRED, Reason.OUTLASTS}  # which no repeat would change
OUT_OF_REACH = (MissCause.LOST, MissCause.NOT_READ)  # such a match may have missed stored blocks
WARNING_GAP_S = 60.0
OUTLASTED = (
    "older blocks of this prompt outlast its expire_s: they were stored before, and keep their time"
)
_UNMARKED = "it did not pass the plugin `kvpact` at the server's entrance, so its terms are unknown"

Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_TERM_S)]


class EngineTerms(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Each adapter's settings begin with these arguments of `Executor.offload`, which says why each
    is off by default and when to give it. See journal/engine-terms.md."""

    tenant: str | None = None
    retain_s: Seconds | None = None
    expire_s: Seconds | None = None
    copies: Annotated[int, msgspec.Meta(ge=1, le=MAX_COPIES)] = 1

    def __post_init__(self) -> None:
        tenant_id(self.tenant)

    def as_arguments(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in EngineTerms.__struct_fields__}


class ServerTerms(EngineTerms, frozen=True, kw_only=True):
    # A request without a tenant uses no cache. Off, since many servers have one customer. Turn it
    # on if a gateway is to name a tenant for every request. See journal/unread-fields.md.
    require_tenant: bool = False

    @property
    def needs_a_requests_tenant(self) -> bool:
        return self.require_tenant and self.tenant is None


def own_terms(arguments: Mapping[Any, object]) -> dict[str, object]:
    """A request's `kvpact_` arguments, without that prefix."""
    return {
        name.removeprefix(PREFIX): value
        for name, value in arguments.items()
        if isinstance(name, str) and name.startswith(PREFIX)
    }


def terms_of_request(server: ServerTerms, arguments: Mapping[Any, object]) -> EngineTerms:
    """The server's terms, as the request's `kvpact_` arguments change them. Raises ValueError.

    A request cannot get around its server's tenant, nor store a block for longer than its server.
    """
    if mistake := arguments.get(MARK, _UNMARKED):
        raise ValueError(mistake)
    own = own_terms(arguments)
    if None in own.values():
        raise ValueError(f"a {PREFIX} argument is null: give a value, or leave it out")
    try:
        terms = msgspec.convert(server.as_arguments() | own, EngineTerms)
    except (msgspec.ValidationError, OverflowError) as cause:
        names = ", ".join(PREFIX + name for name in EngineTerms.__struct_fields__)
        raise ValueError(f"{cause!s:.200}. A request may give {names}") from None
    if server.require_tenant and terms.tenant is None:
        raise ValueError(f"this server requires a {PREFIX}tenant")
    if server.tenant not in (None, terms.tenant):
        raise ValueError("this server has a tenant, and the request names another")
    if server.expire_s is not None and (terms.expire_s or 0) > server.expire_s:
        return msgspec.structs.replace(terms, expire_s=server.expire_s)
    return terms


def salt_for(tenant: str | None, salt: str | None, *more: object) -> str | None:
    """What the engine is to hash in place of a request's own salt, so that its own cache keeps
    tenants apart. Different arguments never give the same, whatever salt a client makes up."""
    if tenant is None and not more and not (salt or "").startswith(SALT_PREFIX):
        return salt
    return f"{SALT_PREFIX}{json.dumps([tenant, *more])}{salt or ''}"


def read_salt(salt: str | None) -> list[Any]:
    """The `tenant` and the `more` that `salt_for` was given."""
    if not (salt and salt.startswith(SALT_PREFIX)):
        return [None]
    return list(json.JSONDecoder().raw_decode(salt, len(SALT_PREFIX))[0])


def present(offload: Completion) -> list[bool]:
    """For each block, whether the store has it. One that outlasts the call's expiry is there."""
    return [reason in (None, Reason.OUTLASTS) for reason in offload.reasons]


class RareWarning:
    """For what any number of requests can cause."""

    def __init__(self, logger: logging.Logger, message: str) -> None:
        self._logger, self._message = logger, message
        self._quiet_until = -inf

    def __call__(self, *arguments: object) -> None:
        if (now := time.monotonic()) >= self._quiet_until:
            self._quiet_until = now + WARNING_GAP_S
            self._logger.warning(self._message, *arguments)


class UnkeptTerms:
    """Says why offloads fail that only the operator can help."""

    def __init__(self, logger: logging.Logger) -> None:
        self._warn = RareWarning(
            logger,
            "kvpact: blocks are not stored, because the store cannot keep their terms. Valkey "
            "makes no second copy, and upgraded nodes take no terms until `kvpact upgrade`",
        )
        self._warn_of_dates = RareWarning(
            logger,
            "kvpact: blocks with an expiry are not stored, because this machine and the store's "
            "nodes disagree on the date",
        )

    def note(self, offload: Completion) -> None:
        reasons = () if all(offload.ok) else offload.reasons
        if Reason.UNSUPPORTED in reasons:
            self._warn()
        if Reason.CLOCK in reasons:
            self._warn_of_dates()
