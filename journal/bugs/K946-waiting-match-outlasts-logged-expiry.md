# K946: on Valkey, a match that waits reported hits after a time that only the log had

State: Fixed

**Found by** an independent test of the clients, in three runs of three. Shortened blocks were restored from before that, and the server stalled over the end of the wait. The match had four hits 0.42 s after their time. A reload missed, rightly.

**Cause.** A walk says how long its answer holds. It counted the key's own times, but not the log's expiries, debts and blankets.

**Fix.** One function gives the log's time for a write, both to reads and to that walk.

**Test.** [test_waiting_on_valkey.py](../../tests/valkey/test_waiting_on_valkey.py).

**Cost.** A waiting match reads one more field of each block.
