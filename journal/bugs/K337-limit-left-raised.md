# K337: a pause in the swap of a full Valkey server left `maxmemory` raised

**Found by** an independent test of the Valkey changes.

**How it showed.** It went from 24 to 88 MB for good.

**Cause.** The command that puts it back was lost with the link. See [K151](K151-full-valkey-cannot-be-upgraded.md).

**Fix.** The executor then puts it back on a new link, and tries for a minute.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** None was seen.

**What is left.** On busy cores, such an upgrade also left up to 7,000 trial keys, under 1 MB a server. That was not
traced, and has no test.
