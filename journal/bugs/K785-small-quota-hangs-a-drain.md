# K785: a drain never ends if a taker's part of a quota is under one block
State: Fixed

Found by an independent test of the operator's tools. Ten blocks were sent 1,100 times.

**Cause.** The taker evicted each block as it came, and answered that it was full.

**Fix.** Once its part is settled, it answers that such a block is unwanted, unless that is retained.

**Test.** tests/store/test_copier.py.

**Cost.** The block is dropped, as the quota would drop it.
