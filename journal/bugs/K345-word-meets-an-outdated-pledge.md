# K345: the word makes a base with a pledge that an update has outdated

**Found by** an independent test of the fixes of [K8](K8-private-switch-put-off.md), as a stall. The simulation then showed mixed weights.

**How it showed.** After a restart every rank passed `same_weights=True`, with no call in between, and work stayed refused in half of the runs.
One rank had taken an update just before. Release 0.6 stalls too.

**Cause.** That rank had an open pledge from earlier, and the news of its update was still on its way. A peer's word made a base with the pledge.
The rank then counted one update more than its peers, with equal weights. So work was refused, and on an idle replica the next update could mix weights.

**Fix.** Once a rank has vouched, only such a rank makes a base, and only from news that answers its word. An executor reads its own rank's token
before it answers. A switch waits until the peers know of the base, so that all are ready when the last one returns.

**Test.** `tests/simulated/test_private_updates.py`, with the news held up by a cut or a pause. All eight cases mixed weights without the fix.

**Cost.** One more round of messages in a switch that makes a base.

## How it ended

A replica of several ranks must now name its weights, so the counts of switches are gone, and their tests with them. See [exact keys](../exact-keys.md#names-for-weights).
