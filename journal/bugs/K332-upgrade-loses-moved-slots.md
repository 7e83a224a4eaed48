# K332: an upgrade from 0.5 lost the slots that were moving, or had moved while no replica ran

**Found by** an independent test of the Valkey changes.

**How it showed.** 466 of 466 moved blocks were absent.

**Cause.** Their labels were still with the source. The swap reads a label from a trial write, which only a slot's owner
accepts.

**Fix.** The old library yields those slots in the swap's own transaction, and the next call gives them to the new one.
Yielding before the swap would let a replica of 0.5 take a slot and outdate its label.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** One more call.

**What is left.** A slot is still lost if another executor asks for it between those two calls.
