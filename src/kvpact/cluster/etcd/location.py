"""`etcd://HOST:PORT,.../NAME`. The scheduler's side imports this, so it imports no client."""

import os
import re
from typing import NamedTuple

from kvpact.net.address import parse_addresses


class Location(NamedTuple):
    endpoints: tuple[str, ...]
    name: str
    seeds: tuple[str, ...] = ()  # nodes to ask for the map, if etcd does not answer

    def __str__(self) -> str:
        seeds = f"?nodes={','.join(self.seeds)}" if self.seeds else ""
        return f"etcd://{','.join(self.endpoints)}/{self.name}{seeds}"

    @property
    def scope(self) -> str:
        """The store's part of every block's identity."""
        return f"etcd/{self.name}"


def parse_location(text: str) -> Location:
    match = re.fullmatch(
        r"(?ai)etcd://([^/@]+)/([\w.-]{1,64})/?(?:\?nodes=([^/@&]+))?", text.strip()
    )
    if not match:
        raise ValueError(
            "a store in etcd is written etcd://HOST:PORT,HOST:PORT/NAME, where NAME is 1 to 64 "
            "letters, digits, dots, dashes or underscores, and ?nodes=HOST:PORT,... may follow; "
            "a user goes in KVPACT_ETCD_USER"
        )
    tls_files(), login()  # so that a mistake raises in the caller, and not in its executor
    return Location(_addresses(match[1]), match[2], _addresses(match[3]) if match[3] else ())


def _addresses(text: str) -> tuple[str, ...]:
    return tuple(sorted(set(parse_addresses(text))))


def tls_files() -> list[str | None]:
    """The authority to trust, and this client's certificate and key."""
    names = [f"KVPACT_ETCD_{name}" for name in ("CACERT", "CERT", "KEY")]
    paths = [os.environ.get(name) or None for name in names]
    if bool(paths[1]) != bool(paths[2]):
        raise ValueError("set both KVPACT_ETCD_CERT and KVPACT_ETCD_KEY, or neither")
    for name, path in zip(names, paths, strict=True):
        if path and not os.access(path, os.R_OK):
            # Its value is left out, since it may be the key itself.
            raise ValueError(f"{name} must be the path of a file that can be read")
    return paths


def login() -> tuple[str, str] | None:
    """The user and password, for an etcd with authentication on."""
    user, password = (os.environ.get(f"KVPACT_ETCD_{name}") for name in ("USER", "PASSWORD"))
    if bool(user) != bool(password):
        raise ValueError("set both KVPACT_ETCD_USER and KVPACT_ETCD_PASSWORD, or neither")
    return (user, password) if user and password else None
