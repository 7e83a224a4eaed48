# K281: `same_weights=True` on every rank leaves work refused if one rank lags

**Open.** The manual and the obstacle now give a step that works. Found by an independent test of the client.

**How it showed.** After a restart every rank called `switch_generation(None, same_weights=True)` and went on, as the manual then said.
With one rank 50 ms behind, work was refused as `awaiting_switch` in 16 of 16 turns. With a barrier after the call, in none.

**Cause.** The quick ranks' new tokens make a name with the slow rank's unspent one, and their first call spends them all. The slow rank's
word then draws a new token, so the others' are stale.

**Weighed, not built.** The slow rank could keep a token under which it has made no call. But a peer may have spent that token before its own word,
and then no name would ever form. Keeping it only once a name has formed leaves the same race, for the time that the news takes.

**What works.** No rank submits from the first rank's word until the last one's has returned. That also mends a replica that has stalled.

**Test.** `tests/client/test_private_switches.py` takes the manual's step with a lagging rank. Without the barrier it is expected to fail.
