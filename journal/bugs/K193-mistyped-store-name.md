# K193: one start with a mistyped name erased a node's memory of its store

**Found by** an independent test of the operator's tools.

**How it showed.** Back under the right name, the node lost its blocks, or could not answer a roll call.

**Cause.** `kvpact.map` has an entry for each name, but a node wrote only its current one.

**Fix.** It keeps up to eight others.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** None.
