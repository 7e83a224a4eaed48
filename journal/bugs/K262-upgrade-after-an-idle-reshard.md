# K262: an upgrade from 0.5 loses the slots that moved while no replica ran

**Found by** an independent test of the Valkey changes.

**How it showed.** 466 of 466 moved blocks were absent.

**Cause.** Their labels were still with the source. The swap reads a label from a trial write, which only a slot's owner accepts.

**Fix.** None was built. The old library could yield those labels before the swap. But a replica of 0.5 may take such a slot in
between and write there, and the label would then be stale. Making the handover with the old library first should be safe.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.

The slots of a `MIGRATESLOTS` that is running during the swap are lost in the same way.
