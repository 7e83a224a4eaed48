# K159: `timeout_s=None` raised after the switch had been made

**Found by** an independent test of the client. The call raised `TypeError`, and its corrected repeat `ValueError`.

**Cause.** `min(None, ...)`.

**Fix.** None means no limit, as it does elsewhere.

**Test.** `tests/client/test_switches.py`.

**Cost.** None.
