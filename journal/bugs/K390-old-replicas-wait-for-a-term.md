# K390: On a lone Valkey server, a new replica can stop the plain offloads of 0.6 for 12 s

Found by an independent test of the Valkey changes. Release 0.6 alone does not have it.

**How it shows.** Replicas of 0.6 run behind a proxy, and the first new one has `?fixed-address` or the server's own
IP address. Their plain offloads then fail for 12.3 s. So they do the other way round. No block is lost.

**Cause.** The fix of [K355](K355-standby-skips-its-wait.md) makes a movable address wait when it joins a running
term. The swap notes only its own kind of address, and calls of 0.6 do not say which kind they came by. No fix has
been tried. K355's stays, since that bug was a wrong answer.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.

**How it ended.** With [write-once blocks](../valkey-write-once.md) the old library stays in place, and new replicas renew no term
of it. See `tests/valkey/test_upgrade.py`.
