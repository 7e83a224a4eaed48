# K721: After an executor dies, a late rank waits for all of `peer_timeout_s`

State: Fixed

Found by an independent test of the client and the executor. Its call ended 15 s after the fault.

**Cause.** The successor does not know the ids and names of the calls that its predecessor had taken.

**Fix.** A rank that hears of its executor's death tells the successor its last ids, and the names of the calls that have died. An id that is refused
as `executor_down` is told too. Across machines, the latest 256 missed names are offered as soon as an epoch begins.

A rank does this when it next polls or waits, as a scheduler in lock step does at once. Saving each name in the executor would not need that, but would add work to every call.

**Test.** `tests/simulated/test_late_after_a_death.py`.

**Cost.** A few messages after a death.
