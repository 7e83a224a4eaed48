# K166: a moment of a full disk made a later joint restart lose all plain keys

Found by an independent test of the operator's tools.

**How it showed.** All nodes resumed, and no key hit.

**Cause.** A node that could not write `kvpact.map` removed it, and did not try again until the next
map. So it could not answer the roll call.

**Fix.** It tries again at once, in the room that the removal made, and then in every round. A start
rewrites the file only if it has changed.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** None.
