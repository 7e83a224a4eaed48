# K1303: A drive that stalls during a drain makes its node's other drive evict

State: Fixed

**Found by** an independent test. After a stall of 15 s, 32 of 380 chains were lost, though all fitted at 74%.

**Cause.** A sick drive's blocks go to the node's other drives, and a move waited only if no drive at all took blocks.

**Fix.** While a drive takes no blocks, its node turns away a move that would evict. After two minutes that drive's room no longer counts, or a dead drive would keep second copies from a full node for ever.

**Test.** `test_a_drain_evicts_from_no_drive_while_another_is_sick` in [test_moves.py](../../tests/disk/test_moves.py).

**Cost.** Moves to a full node pause for up to two minutes when one of its drives fails.
