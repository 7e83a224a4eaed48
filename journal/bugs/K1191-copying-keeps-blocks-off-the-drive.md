# K1191: A move or a stretch of retained blocks keeps new ones off the drive

State: Fixed

**Found by** an independent test under overload. A kill lost retained blocks that were 16 s old during a drain, and 14 s old while the ring copied a tenant's documents.

**Cause.** Handed blocks came first in every write. And new blocks waited for all copying, which a stretch prolongs as it goes.

**Fix.** See [the design](../background-work.md). Retained blocks are written first. The ring passes over regions whose copying would gain little room.

**Test.** [test_background.py](../../tests/disk/test_background.py): the drains, and the two stretches. Without the fix a block waits 3 to 9 s there, and with it under 2 s.

**Cost.** A region that is over half retained keeps its other blocks too, which can double the room that retention takes. Its renewals are noted again in each round.
