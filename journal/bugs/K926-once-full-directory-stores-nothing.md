# K926: a data directory that was once full takes no block until a restart

State: Open

An independent test of K899's fix found it. Offloads still failed 15 s after there was room again, and `kvpact status` said `ok`. Another node's drain had not ended after 35 s.

**Cause.** A node that has let go of its files never maps them again (`node/volume/detaching.py`). Before that fix it confirmed blocks that a restart lost, which was worse.

**Fixed so far.** `kvpact status` shows such a node as `degraded`, names the remedy, and exits with 1.

**Left to try.** Write its memory back once there is room. That was not built. The ledger and its digest must be replaced in one step, or a kill loses every block, and no thread may write to the arena between the last copy and the new mapping.

**Test.** `tests/store/test_full_file_system.py` has one for `status`, and one for the offloads that is expected to fail.

**Cost.** One more field in a node's counters.
