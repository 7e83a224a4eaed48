# K336: a removed Valkey server that was silent for a moment lost its moved blocks

**Found by** an independent test of the Valkey changes.

**How it showed.** A pause of 4 s after `del-node` lost 474 of 474.

**Cause.** It was asked once, for 0.5 s. See [K222](K222-removed-server-takes-its-labels.md).

**Fix.** It is asked until the members have known of its removal for 10 s. Nobody waits if its port refuses connections,
or if the slots have no keys to save, as when a dead server's are given away. A removed server that still has an earlier
library is asked through that.

**Test.** `tests/valkey/test_departures.py` and `test_upgrade.py`.

**Cost.** If its machine is switched off before anyone has asked it, the moved slots are unserved for 10 to 11 s.
