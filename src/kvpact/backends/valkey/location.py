"""`valkey://[USER:PASSWORD@]HOST:PORT[,HOST:PORT...]`, or `valkeys://` for TLS.

No message here repeats any part of it.
"""

import os
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from importlib.util import find_spec
from urllib.parse import quote, unquote

from kvpact.net.address import parse_addresses

SCHEME, TLS_SCHEME = "valkey://", "valkeys://"
TAGS_VARIABLE = "KVPACT_VALKEY_TAGS"

_Names = Callable[[str], Collection[str]]


def _no_names(address: str) -> Collection[str]:
    return ()


@dataclass(frozen=True)
class ValkeyLocation:
    seeds: tuple[str, ...]
    user: str = field(default="", repr=False)
    password: str = field(default="", repr=False)
    uses_tls: bool = False
    # The names in the cluster that a server at this address must belong to. With none, any will do.
    names_for: _Names = field(default=_no_names, compare=False, repr=False)

    def url(self) -> str:
        login = f"{quote(self.user, safe='')}:{quote(self.password, safe='')}@"
        scheme = TLS_SCHEME if self.uses_tls else SCHEME
        return scheme + (login if self.user or self.password else "") + ",".join(self.seeds)


def parse_location(store: str) -> ValkeyLocation:
    uses_tls = store.strip().lower().startswith(TLS_SCHEME)
    login, _, hosts = store.strip().partition("://")[2].rpartition("@")
    user, _, password = login.partition(":")
    try:
        seeds = parse_addresses(hosts.removesuffix("/0").removesuffix("/"))
    except ValueError:
        seeds = []
    if not seeds or (login and ":" not in login):
        raise ValueError(
            "write a Valkey store as valkey://HOST:PORT or valkey://[USER]:PASSWORD@HOST:PORT, "
            "with no database number and no options. For TLS, begin it with valkeys://"
        )
    if find_spec("valkey") is None:
        raise ValueError("a valkey:// store needs kvpact's valkey extra: pip install '.[valkey]'")
    return ValkeyLocation(tuple(sorted(set(seeds))), unquote(user), unquote(password), uses_tls)


def tags_mode() -> str:
    """With "auto", only a replica with no secret needs no tags, and its server is on loopback."""
    # "optional" keeps the hits of blocks that have no tags, such as those of release 0.9. It is
    # off, since it lets the server forge slices. See journal/bugs/K550-store-passes-for-0.9.md.
    mode = os.environ.get(TAGS_VARIABLE, "").strip().lower() or "auto"
    if mode not in ("auto", "optional", "required"):
        raise ValueError(f"{TAGS_VARIABLE} is auto, optional or required, not {mode!r:.40}")
    return mode
