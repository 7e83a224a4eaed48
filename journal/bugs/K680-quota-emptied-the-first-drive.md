# K680: A quota emptied the first drive before it touched the second

State: Fixed

**Found by** an independent test of tenants. 112 of the newest 384 blocks were lost.

**Cause.** The drives were trimmed one after another.

**Fix.** One ranking covers all drives, as in [K678](K678-quota-dropped-the-used-prompt.md). After a start it is only as exact as the regions' times.

**Test.** `tests/disk/test_room.py`.

**Cost.** As K678.
