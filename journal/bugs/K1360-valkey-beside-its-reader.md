# K1360: On Valkey, a paused machine with a reader and a server serves expired blocks

State: Open

**Found by** a test of the fixes on real processes. With three of four dates right, that server's 13 blocks were served 4 s late. 0.12 does the same.

**Cause.** [K1165](K1165-valkey-clock-decides-alone.md)'s fix compares only two dates, and here both are one machine's.

**Fix.** None was tried. In a cluster, half of the servers could confirm a hit, as [nodes do](../fresh-dates.md). Valkey does not name its machine, and its answers do not yet say that they met an expiring write.

**Test.** [test_valkey.py](../../tests/known_bugs/test_valkey.py), which is expected to fail.
