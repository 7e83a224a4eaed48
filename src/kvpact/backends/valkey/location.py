"""`valkey://[USER:PASSWORD@]HOST:PORT[,HOST:PORT...]`.

No message here repeats any part of it.
"""

from dataclasses import dataclass, field
from importlib.util import find_spec
from urllib.parse import quote, unquote

from kvpact.net.address import parse_addresses

SCHEME = "valkey://"


@dataclass(frozen=True)
class ValkeyLocation:
    seeds: tuple[str, ...]
    user: str = field(default="", repr=False)
    password: str = field(default="", repr=False)

    def url(self) -> str:
        login = f"{quote(self.user, safe='')}:{quote(self.password, safe='')}@"
        return SCHEME + (login if self.user or self.password else "") + ",".join(self.seeds)


def parse_location(store: str) -> ValkeyLocation:
    login, _, hosts = store.strip()[len(SCHEME) :].rpartition("@")
    user, _, password = login.partition(":")
    try:
        seeds = parse_addresses(hosts.removesuffix("/0").removesuffix("/"))
    except ValueError:
        seeds = []
    if not seeds or (login and ":" not in login):
        raise ValueError(
            "write a Valkey store as valkey://HOST:PORT or valkey://[USER]:PASSWORD@HOST:PORT, "
            "with no database number and no options"
        )
    if find_spec("valkey") is None:
        raise ValueError("a valkey:// store needs kvpact's valkey extra: pip install '.[valkey]'")
    return ValkeyLocation(tuple(sorted(set(seeds))), unquote(user), unquote(password))
