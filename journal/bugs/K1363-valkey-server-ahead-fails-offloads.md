# K1363: One Valkey server whose date is ahead fails all expiring offloads to it

State: Open

**Found by** a test of the fixes on real processes. With one of three servers 1.5 s ahead, 10 of 10 expiring offloads failed as `clock`. 0.12 stores them.

**Cause.** [K1361](K1361-valkey-writer-behind.md)'s fix. To one server and one writer, this looks just like a writer that is behind.

**Fix.** None was built. Dating the write by the later of the two would end it, but serves late once that server is set right, as 0.12 does. We kept the failure, which names its cause.
Asking half of the servers would end both this and [K1360](K1360-valkey-beside-its-reader.md).

**Test.** [test_valkey.py](../../tests/known_bugs/test_valkey.py), which is expected to fail.
