# K812: A replica of 0.10 drops unpaid debts from the log

State: Fixed

Found by an independent test of the fix of K627. A node that was away for minutes served a chat after its earlier time.

**Cause.** It adds a horizon once all nodes' dates have passed that time, without asking whether every node has saved the debts.

**Fix.** Nodes tell it a date that is 34 years behind, and add those to the one date that it sends them. Refusing its horizons would not do: it may be the only replica that can bring the debts.

**Test.** `tests/simulated/test_absences.py`.

**Cost.** From the first node's upgrade until the first replica's, no earlier time leaves the log.
