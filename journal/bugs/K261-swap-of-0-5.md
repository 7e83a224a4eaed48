# K261: a swap of 0.5's library would have lost blocks and retirements

**Found by** a reading of the upgrade, for release 0.6.

**How it showed.** It was never released that way.

**Cause.** The swap reads each slot's label from a trial write. After a copy or a reset, 0.5 relabels a slot first, and
turns writes away beyond 5,000 keys a call. And a retirement that a server had only been told of lay in the old library
alone.

**Fix.** The slots are written to beforehand, until none is turned away. The list of retirements goes along.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** The swap of such a server takes about 4 s more for each million keys, by the library's own estimate.

**What is left.** A copy between those writes and the swap, as in a running reshard, can still cost some slots their
labels.
