# K359: a Valkey member that is marked as failed during an upgrade is emptied on its return

**Found by** an independent test of Valkey as the store.

**How it showed.** It was paused, and nothing restarted. Its third of the blocks was absent afterwards.

**Cause.** The other members' libraries know which process last had its name. But a released library does not say which, only
whether it was a given one, and the member cannot be asked. See [K223](K223-upgrade-empties-a-slow-member.md).

**Fix.** None. The swap sees the same if a twin with that name stood in for the member, over an hour ago, and is the one that has failed. The
member's blocks may then have been replaced, so they miss. To wait for it would let one dead machine stop the upgrade.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.

**How it ended.** With [write-once blocks](../valkey-write-once.md) each server is opened by itself, whatever the others know. See
`tests/valkey/test_upgrade.py`.
