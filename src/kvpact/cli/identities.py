"""Which identities a store holds blocks for, and which of them are in use."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct

from kvpact.keys.layout_parts import unpack
from kvpact.net.query import ask_nodes
from kvpact.protocol.queries import MAX_COMPARED_IDENTITIES, AskIdentities, HeldIdentity, Identities
from kvpact.store_option.locator import EtcdStore, FixedStore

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
    # By name: its own value, and the other's. A setting that one of them lacks is None there.
    parts: dict[str, tuple[str | None, str | None]]


def compare(
    identities: Sequence[Identity], store: FixedStore | EtcdStore, timeout_s: float
) -> list[Difference]:
    """What keeps the identities that are in use apart. Give them largest first."""
    used = sorted((i.idle_s, i.id) for i in identities if i.idle_s is not None)
    recent = {identity_id for _, identity_id in used[:MAX_COMPARED_IDENTITIES]}
    described = {
        identity.id: found.groupdict()
        for identity in identities
        if identity.id in recent and (found := _PARTS.fullmatch(identity.description))
    }
    if len(described) < 2:
        return []
    settings = _read_layout_parts(described, store, timeout_s)

    def difference(own: str, other: str) -> Difference:
        parts = _differing(described[own], described[other])
        known = "layout" in parts and own in settings and other in settings
        if known and (named := _differing(settings[own], settings[other])):
            del parts["layout"]
            parts |= {f"setting {name}": values for name, values in named.items()}
        return Difference(own, other, parts)

    ids = list(described)
    return [
        min((difference(own, other) for other in ids[:count]), key=lambda found: len(found.parts))
        for count, own in enumerate(ids[1:], 1)
    ]


def _differing(
    own: Mapping[str, str], other: Mapping[str, str]
) -> dict[str, tuple[str | None, str | None]]:
    pairs = {name: (own.get(name), other.get(name)) for name in {**own, **other}}
    return {name: pair for name, pair in pairs.items() if pair[0] != pair[1]}


def _read_layout_parts(
    ids: Iterable[str], store: FixedStore | EtcdStore, timeout_s: float
) -> dict[str, dict[str, str]]:
    """By identity, where some node has them. A listing leaves them out for their size."""
    nodes, store_id = nodes_of(store)
    question = AskIdentities(1, compared=tuple(map(bytes.fromhex, ids)))
    packed = {
        held.identity.hex(): held.layout_parts
        for answer in ask_nodes(nodes, question, None, timeout_s, store_id)
        if isinstance(answer, Identities)
        for held in answer.identities
        if held.layout_parts
    }
    return {name: parts for name, data in packed.items() if (parts := unpack(data))}


def list_identities(
    store: FixedStore | EtcdStore, timeout_s: float, generation: bytes | None = None
) -> Listing:
    nodes, store_id = nodes_of(store)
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


def nodes_of(store: FixedStore | EtcdStore) -> tuple[Sequence[str], bytes]:
    if isinstance(store, FixedStore):
        return store.nodes, b""
    from kvpact.cluster.operator.admin import Admin

    admin = Admin(store)
    return admin.existing().nodes, admin.store_id
