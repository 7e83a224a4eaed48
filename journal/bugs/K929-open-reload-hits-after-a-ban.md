# K929: on Valkey, an open reload hit just after a ban

State: Fixed

**Found by** an independent test of the connectors, in three runs of three on a slow link. A reload reported hits 0.5 to 0.8 s after `retire` or `erase` had succeeded.

**Cause.** An executor checks each read against its log when it votes. But it learned of Valkey's bans only by a poll, which waits behind slices.

**Fix.** The last batch of a reload that is older than 1.3 s asks its server for the bans that have come since the call. That question overtakes the link's other work.
Shorter reloads have ended before a ban succeeds, since the commands now wait 2.3 s after the last server has confirmed. So have lookups and walks that need one answer, since they wait only 1.3 s for it.
The wait also lets each idle executor poll once.

An independent test of that fix found that a reload which ends by its deadline has no last batch. So each batch that is sent after 0.3 s asks too.
However a reload ends, it now loses its hits if it is older than 2 s and has had no such answer in that time.

As in [K752](K752-long-reload-hits-after-retire.md), a rank that is paused may still report blocks that it had got before.

**Offloads.** One that was open across a ban still said `hit` for the blocks that it had found before, 4 s after the command on a slow link. No bytes were served.
Letting its last batch ask for bans had changed nothing, since the executor checked only reads against its log, on any store. It now checks offloads there too, and such a block fails as `retired`, or after an erasure as `cancelled`.
On Valkey, lookups and offloads that have a hit ask for bans by the same rule as reloads.

A match whose answers are spread over more than 2.3 s still depends on the poll. No run has shown a hit from that.

**Test.** `tests/valkey/test_reads_across_a_ban.py`, and `tests/simulated/test_long_calls.py` for kvpact's own nodes.

**Cost.** `retire` and `erase` take 2.3 s longer. A reload of over 1.3 s takes one more round trip, after the slices that its link is carrying then: with eight reloads on 3 MB/s, the first ended after 5.7 s in place of 2.4 s.
One that a deadline or a fault ends after over 2 s may miss altogether. With no fault, that was seen at 3 MB/s for each rank, and not at 4.5.
