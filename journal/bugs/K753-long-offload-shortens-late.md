# K753: An earlier expiry runs from a long offload's end

State: Fixed

Found by an independent test at the brief's sizes. Hits outlived `expire_s` by as long as the offload had taken.

**Cause.** The time was sent after the last slice, and counted from its arrival.

**Fix.** The amendment carries the call's age.

**Test.** `tests/simulated/test_long_calls.py`.

**Cost.** One more field in a message, which a node of 0.10 ignores.
