# K835: on Valkey, an expiry passes over a paused server

State: Fixed

An independent review of the adapters' fixes found it. With one server paused, some prompts were reloaded 15 s after their `kvpact_expire_s`.

**Cause.** An earlier time went only to the place that a call's key named. The match gave keys on another server, and their misses passed for confirmations.
With no fault at all, a chat behind an evicted fork point kept its time in the same way.

**Fix.** Valkey now follows the rule of kvpact's own nodes, with the same code in the executor: a call that can shorten something asks every server, a hit needs all of them, and other blocks leave a debt in the log.

- A server finds writes by name in an index in its library. That is read from the keys when first needed, and again after a restart, a failover, a `RESTORE`, a migration or an upgrade.
- Each answer names the server's hash slots, and counts only if those are what the executor believes.
- No server pays a debt. Reads obey it, by the time at which each write was completed.

Scanning all keys for each call would need no index, but would take a large server seconds. [K862](K862-valkey-debts-run-out.md) is left.

**Test.** test_every_write.py.

**Cost.** While a server is away or reading its keys, hits fail for a tenant that has used a longer `expire_s`. Each write has one more field, which 0.10 passes over.
Once any `expire_s` is used, each tenant takes an entry of the log, and the index takes Lua memory beyond `maxmemory`. Until then, each batch of slices is sent with one more small call.
