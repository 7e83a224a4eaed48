# K841: On Valkey, a router's peek makes a generation seem in use

State: Fixed

**Found by** an independent test of the fixes. `kvpact retire` wanted `--force` for a generation that only routers asked about.

**Cause and fix.** The library noted a use for each write that it found. It now notes none during a peek.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py).

**Cost.** None.
