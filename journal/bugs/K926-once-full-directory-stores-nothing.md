# K926: a data directory that was once full takes no block until a restart

State: Open

An independent test of K899's fix found it. Offloads still failed 15 s after there was room again, and `kvpact status` said `ok`. Another node's drain had not ended after 35 s.

**Cause.** A node that has let go of its files never maps them again (`node/volume/detaching.py`). Before that fix it confirmed blocks that a restart lost, which was worse.

**Left to try.** Write its memory back once there is room, and until then say that it is unwell. No attempt was made.

**Test.** `tests/store/test_full_file_system.py`, expected to fail.
