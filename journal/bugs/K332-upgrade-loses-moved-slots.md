# K332: an upgrade from 0.5 lost the slots that were moving, or had moved while no replica ran

**Found by** an independent test of the Valkey changes.

**How it showed.** 466 of 466 moved blocks were absent.

**Cause.** Their labels were still with the source. The swap reads a label from a trial write, which only a slot's owner
accepts.

**Fix.** The old library yields those slots in the swap's own transaction, and the next call gives them to the new one.
Yielding before the swap would let a replica of 0.5 take a slot and outdate its label.

Two ways to lose such a slot were left. Another executor could ask for it between the two calls: now no slot changes hands until
the second, or for 5 s. And the transaction's answer could come too late for a link with a short timeout: see
[K337](K337-limit-left-raised.md).

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** One more call. If the executor dies between the two, the labels of moving slots die with it.
