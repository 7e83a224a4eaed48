"""What each tenant has in a store."""

import time
from collections.abc import Iterator, Sequence

from msgspec import Struct

from kvpact.cli.identities import nodes_of
from kvpact.cli.tables import aligned, printable
from kvpact.keys.identity import TENANT_BYTES
from kvpact.net.query import ask_nodes
from kvpact.protocol.queries import MAX_LISTED_TENANTS, AskTenants, HeldTenant, Tenants
from kvpact.protocol.revocations import MAX_ERA
from kvpact.sizes import format_size
from kvpact.store_option.locator import EtcdStore, FixedStore

HEADINGS = ("TENANT", "BLOCKS", "MEMORY", "DISK", "QUOTA", "HITS", "STORED", "EVICTED", "FLOODS")
_SUMMED = ("blocks", "used_bytes", "disk_bytes", "hits", "stored", "evicted")


class Tenant(Struct):
    """Summed over the nodes. The counts are of blocks, since each node started."""

    id: str
    name: str | None = None  # None from the nodes' restart until a call names it again
    blocks: int = 0  # in memory, like the next
    used_bytes: int = 0
    disk_bytes: int = 0
    quota_bytes: int | None = None
    hits: int = 0
    stored: int = 0
    evicted: int = 0
    flooded_nodes: int = 0

    def add(self, held: HeldTenant) -> None:
        self.name = self.name or held.name or None
        for field in _SUMMED:
            setattr(self, field, getattr(self, field) + getattr(held, field))
        if held.quota_bytes is not None:
            self.quota_bytes = (self.quota_bytes or 0) + held.quota_bytes
        self.flooded_nodes += held.floods


def list_tenants(
    store: FixedStore | EtcdStore, timeout_s: float
) -> tuple[list[Tenant], list[ConnectionError]]:
    """The largest first, and why some nodes are left out."""
    tenants: dict[bytes, Tenant] = {}
    unreached: list[ConnectionError] = []
    for held in _all_held(store, timeout_s, unreached):
        tenants.setdefault(held.tenant, Tenant(held.tenant.hex())).add(held)
    known = [tenant for tenant in tenants.values() if tenant != Tenant(tenant.id)]
    return sorted(known, key=lambda each: -max(each.used_bytes, each.disk_bytes)), unreached


def number_after(known: Sequence[int]) -> int:
    """For a new era, or a new version of a quota. The date puts it after those that only an absent
    node knows."""
    if (number := max(int(time.time()), max(known, default=0) + 1)) > MAX_ERA:
        raise ValueError("the date is wrong on this machine, or was on one that did this before")
    return number


def table(tenants: Sequence[Tenant]) -> str:
    return printable(aligned([HEADINGS, *map(_row, tenants)], left=1))


def _row(tenant: Tenant) -> tuple[str, ...]:
    name = tenant.name or f"(id {tenant.id})"
    return (
        name if name.isprintable() and name == name.strip() else repr(name),
        f"{tenant.blocks:,}",
        format_size(tenant.used_bytes),
        format_size(tenant.disk_bytes) if tenant.disk_bytes else "",
        "" if tenant.quota_bytes is None else format_size(tenant.quota_bytes),
        *(f"{count:,}" for count in (tenant.hits, tenant.stored, tenant.evicted)),
        f"{tenant.flooded_nodes} nodes" if tenant.flooded_nodes else "",
    )


def _all_held(
    store: FixedStore | EtcdStore, timeout_s: float, unreached: list[ConnectionError]
) -> Iterator[HeldTenant]:
    """Each round covers the ids of which every node has told all."""
    (nodes, store_id), first, end = nodes_of(store), b"", b"\xff" * (TENANT_BYTES + 1)
    while first < end:
        answers = ask_nodes(nodes, AskTenants(1, first), None, timeout_s, store_id)
        unreached += [answer for answer in answers if isinstance(answer, ConnectionError)]
        pages = {
            n: a.tenants for n, a in zip(nodes, answers, strict=True) if isinstance(a, Tenants)
        }
        lasts = [page[-1].tenant for page in pages.values() if len(page) == MAX_LISTED_TENANTS]
        stop = min([last for last in lasts if last > first], default=end)
        yield from (held for page in pages.values() for held in page if held.tenant < stop)
        nodes, first = list(pages), stop
