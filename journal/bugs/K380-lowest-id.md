# K380: The lowest signed 64-bit id is refused

**Open.** Found by an independent test of the client's interface.

**Cause.** The agreement uses -2**63 for "no id yet", and its reports carry an id less one. Taking it would need
every id shifted. That was not tried. The manual and the error name the limit.

**Test.** `tests/known_bugs/test_by_design.py`, expected to fail.
