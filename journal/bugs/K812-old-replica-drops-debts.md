# K812: A replica of 0.10 drops unpaid debts from the log

State: Open

Found by an independent test of the fix of K627. A node that was away for minutes served a chat after its earlier time.

**Cause.** It adds horizons without asking whether every node has saved the debts.

**Left to try.** Not tried. Nodes could refuse a horizon beyond a debt unless its executor is of this release.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
