"""Checks on what a call says beyond its keys. They raise before anything has changed."""

import operator
from numbers import Real

from kvpact.client.arguments import Keys
from kvpact.keys.identity import tenant_id
from kvpact.protocol.terms import MAX_COPIES, MAX_TERM_S, NO_TERMS, Terms

ONE_TENANT = "a call is for one tenant. Placed and exact keys carry theirs"


def checked_terms(
    keys: Keys,
    tenant: str | None,
    retain_s: float | None = None,
    expire_s: float | None = None,
    copies: int = 1,
    wait_s: float | None = None,
) -> Terms | None:
    has_no_tenant = tenant is None and keys.tenant == b""
    if has_no_tenant and retain_s is expire_s is wait_s is None and copies == 1:
        return None
    if not hasattr(copies, "__index__"):
        raise TypeError(f"copies is the integer 1 or {MAX_COPIES}, not {copies!r}")
    if not 1 <= (copies := operator.index(copies)) <= MAX_COPIES:
        raise ValueError(f"copies is 1 or {MAX_COPIES}, not {copies}")
    terms = Terms(
        *_checked_tenant(keys, tenant),
        retain_s=_checked_seconds("retain_s", retain_s) or 0.0,
        expire_s=_checked_seconds("expire_s", expire_s),
        copies=copies,
        wait_s=_checked_seconds("wait_s", wait_s) or 0.0,
    )
    return None if terms == NO_TERMS else terms


def _checked_tenant(keys: Keys, name: str | None) -> tuple[bytes, str]:
    """Its id and its name. Ranks agree whether or not they name the tenant that the keys carry."""
    given = tenant_id(name)
    if not keys.headed:
        return given, str.__str__(name or "")  # which turns a subclass into plain text
    if keys.tenant is None:
        raise ValueError(f"{ONE_TENANT}, and these belong to several")
    if keys.tenant != given and name is not None:
        raise ValueError(f"{ONE_TENANT}, and these do not belong to {name!r}")
    if keys.tenant != given and keys.headed < len(keys.lengths):
        raise ValueError(f"{ONE_TENANT}, but the plain keys among these need tenant=")
    return keys.tenant, ""


def _checked_seconds(name: str, seconds: float | None) -> float | None:
    if seconds is None:
        return None
    if isinstance(seconds, bool) or not isinstance(seconds, (float, int, Real)):
        raise TypeError(f"{name} is a number of seconds, not {type(seconds).__name__}")
    if not 0 <= seconds <= MAX_TERM_S:
        raise ValueError(f"{name} is 0 to {MAX_TERM_S} seconds, which is a year, not {seconds}")
    return float(seconds)
