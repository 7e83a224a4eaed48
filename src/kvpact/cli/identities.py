"""Which identities a store holds blocks for, and which of them are in use."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from kvpact.store_option.locator import EtcdStore, FixedStore
from kvpact.wire.query import ask_nodes
from kvpact.wire.store_messages import AskIdentities, HeldIdentity, Identities

MAX_COMPARED = 16  # the most recently used identities; a store may hold thousands of old ones
# As `executor/operations/tasks.py` describes an identity.
_PARTS = re.compile(
    r"model (?P<model>.*?), dtype (?P<dtype>.*?), revision (?P<revision>.*?), "
    r"layout (?P<layout>.*?), generation (?P<generation>.*), (?P<slices>\d+ ranks.*)"
)


class Identity(Struct):
    """Summed over the nodes. Replicas share blocks exactly when their `id` is the same."""

    id: str
    generation_id: str
    description: str = ""  # empty from the nodes' restart until a replica uses it again
    blocks: int = 0
    stored_bytes: int = 0
    links: int = 0  # open, from executors to nodes
    idle_s: float | None = None  # None if it was not used since the nodes started

    def add(self, held: HeldIdentity) -> None:
        self.description = self.description or held.description
        self.blocks += held.blocks
        self.stored_bytes += held.stored_bytes
        self.links += held.links
        self.idle_s = min((s for s in (self.idle_s, held.idle_s) if s is not None), default=None)


class Listing(NamedTuple):
    identities: list[Identity]  # the largest first
    unreached: list[ConnectionError]


class Difference(Struct):
    id: str
    other_id: str  # of the larger identities, the one that is most like it
    parts: dict[str, tuple[str, str]]  # by name: its own value, and the other's


def compare(identities: Sequence[Identity]) -> list[Difference]:
    """What keeps the identities that are in use apart. Give them largest first."""
    used = sorted((i.idle_s, i.id) for i in identities if i.idle_s is not None)
    recent = {identity_id for _, identity_id in used[:MAX_COMPARED]}
    larger: dict[str, dict[str, str]] = {}
    differences = []
    for identity in identities:
        if identity.id not in recent or not (described := _PARTS.fullmatch(identity.description)):
            continue
        own = described.groupdict()
        candidates = [
            Difference(
                identity.id, other_id, {n: (own[n], v) for n, v in other.items() if v != own[n]}
            )
            for other_id, other in larger.items()
        ]
        if candidates:
            differences.append(min(candidates, key=lambda candidate: len(candidate.parts)))
        larger[identity.id] = own
    return differences


def list_identities(
    store: FixedStore | EtcdStore, timeout_s: float, generation: bytes | None = None
) -> Listing:
    nodes, store_id = _nodes_of(store)
    rows: dict[tuple[str, bytes, bytes], HeldIdentity] = {}  # a row may move between two pages
    unreached, skip = [], 0
    while nodes:
        pages = ask_nodes(nodes, AskIdentities(1, generation, skip), None, timeout_s, store_id)
        unreached += [page for page in pages if isinstance(page, ConnectionError)]
        answers = {n: p for n, p in zip(nodes, pages, strict=True) if isinstance(p, Identities)}
        for node, page in answers.items():
            rows |= {(node, held.identity, held.generation): held for held in page.identities}
        longer = {
            n: len(p.identities)
            for n, p in answers.items()
            if 0 < len(p.identities) < p.total - skip
        }
        nodes, skip = list(longer), skip + min(longer.values(), default=0)
    identities: dict[tuple[str, str], Identity] = {}
    for held in rows.values():
        key = (held.identity.hex(), held.generation.hex())
        identities.setdefault(key, Identity(*key)).add(held)
    return Listing(sorted(identities.values(), key=lambda found: -found.stored_bytes), unreached)


def _nodes_of(store: FixedStore | EtcdStore) -> tuple[Sequence[str], bytes]:
    if isinstance(store, FixedStore):
        return store.nodes, b""
    from kvpact.membership.admin import Admin

    admin = Admin(store)
    snapshot = admin.existing()
    return snapshot.nodes, admin.store_id(snapshot)
