"""Tells an operator what each tenant has on a node."""

from heapq import nsmallest

from kvpact.node.eviction.tenants import Account
from kvpact.node.serve.context import Context
from kvpact.protocol.queries import AskTenants, HeldTenant, Tenants


def report_tenants(request: AskTenants, node: Context) -> Tenants:
    tenants, log = node.index.published.tenants, node.index.published.revoked
    shares = node.tier.shares if node.tier else None
    known = {*tenants.accounts, *log.eras, *log.quotas, *(shares.tenants() if shares else ())}
    if request.first and request.most == 1:  # an erasure must exceed the shared eras too
        known.add(request.first)
    rows = []
    for tenant in nsmallest(request.most, filter(request.first.__le__, known)):
        own, quota = tenants.accounts.get(tenant) or Account(), log.quotas.get(tenant)
        row = HeldTenant(
            tenant, own.name, max(log.live_eras(tenant)), quota.version if quota else 0
        )
        row.quota_bytes, row.floods = tenants.quota_bytes(tenant, 0), tenants.is_contested(tenant)
        row.blocks, row.used_bytes = own.blocks, own.used_bytes
        row.disk_bytes = shares.used_bytes(tenant) if shares else 0
        row.hits, row.stored, row.evicted = own.hits, own.stored, own.evicted
        rows.append(row)
    return Tenants(request.id, rows)
