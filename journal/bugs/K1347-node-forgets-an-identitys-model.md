# K1347: `retire --model` passes over an identity that 1,024 others have followed

State: Open

**Found by** [reading every table that drops its oldest entry](../owed-tables.md). It has not been shown on real processes.

**Cause.** A node remembers the models of the last 1,024 identities, whether or not earlier ones still have blocks. It retires a forgotten one only when a replica names it again, so the bytes stay until then or until they are evicted.

**Tried.** Nothing. The node could drop only identities that have no block in memory or on a drive.

**Test.** The last one in [test_forgetting.py](../../tests/known_bugs/test_forgetting.py), expected to fail.
