# K228: each failed member held a restarted Valkey server up for 2 s

**Found by** an independent test of Valkey as the store.

**How it showed.** With eight of them, offloads resumed after 20 s. With a short `timeout` they never did.

**Cause.** Members were dialled one after another, and meanwhile Valkey closed the idle connections to the others.

**Fix.** All are dialled at once, and one that is marked as failed gets 0.5 s. Offloads resumed after 4.7 s (*once*).

**Test.** `tests/valkey/test_departures.py`.

**Cost.** A thread for each member during a handover.
