# K930: on Valkey, an old erasure took newer blocks

State: Fixed

**Found by** an independent test of the connectors, in two runs of two. After the server had restarted empty, a machine that remembered an old erasure erased newer blocks.

**Cause.** A write got its tenant's last era in the server's log, which was 0 again. It is [K701](K701-old-erasure-takes-new-blocks.md) on Valkey.

**Fix.** The same entry as there begins an era for all tenants. An executor adds it ahead of a tenant's claim, dated a second before the server's library began its copy of the log.
`erase` exceeds it, since it asks each server for its era.

A lost erasure still takes newer blocks if its date is not two seconds before that, as with a fast clock on the machine that ran it.

**Test.** [test_tenants_on_valkey.py](../../tests/valkey/test_tenants_on_valkey.py).

**Cost.** In a store with tenants, one entry of the log for each start of a server. A server that has the library of 0.10 needs a finished upgrade, since that release's `erase` does not ask for this era.
