# K334: a lone Valkey server that is upgraded only when its address returns serves replaced writes

**Found by** an independent test of the Valkey changes.

**How it showed.** 100 of 100 did.

**Cause.** An earlier library kept no term, and the upgrade believes its plain keys.

**Fix.** None. The server sees the same as at an upgrade after the old fleet has stopped, where what it stored must open
whole. Here that rule was put first, so this case does not miss.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.
