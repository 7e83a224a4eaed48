# K929: on Valkey, an open reload hit just after a ban

State: Fixed

**Found by** an independent test of the connectors, in three runs of three on a slow link. A reload reported hits 0.5 to 0.8 s after `retire` or `erase` had succeeded.

**Cause.** An executor checks each read against its log when it votes. But it learned of Valkey's bans only by a poll, which waits behind slices.

**Fix.** The last batch of a reload that is older than 1.3 s asks its server for the bans that have come since the call. That question overtakes the link's other work.
Shorter reloads have ended before a ban succeeds, since the commands now wait 2.3 s after the last server has confirmed. So have lookups and walks that need one answer, since they wait only 1.3 s for it.
The wait also lets each idle executor poll once.

As in [K752](K752-long-reload-hits-after-retire.md), a rank that is paused, or loses the server of its last batch, may still report blocks that it had got before.
A lookup or a match whose answers are spread over more than 2.3 s still depends on the poll. No run has shown a hit from that.

**Test.** [test_reads_across_a_ban.py](../../tests/valkey/test_reads_across_a_ban.py).

**Cost.** `retire` and `erase` take 2.3 s longer. A reload of over 1.3 s takes one more round trip, after the slices that its link is carrying then.
