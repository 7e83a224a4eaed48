# K337: the swap of a full Valkey server left `maxmemory` raised, and trial keys behind

**Found by** an independent test of the Valkey changes.

**How it showed.** After a pause, the limit went from 24 to 88 MB for good. On busy cores, up to 7,000 trial keys stayed.

**Cause.** The commands that put the limit back, or deleted the keys, were lost with the link. That needed no fault: a
witness is given 0.1 s for each answer, and was upgraded over such a link. See [K151](K151-full-valkey-cannot-be-upgraded.md).

**Fix.** The executor puts the limit back on a new link, and tries for a minute. A swap waits 30 s for each answer,
whatever its link was opened for. Trial keys always have the same names, so the next attempt deletes them. Deleting them in the
send that writes them was tried first: a link that is reset loses the rest of a send.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** None was seen.
