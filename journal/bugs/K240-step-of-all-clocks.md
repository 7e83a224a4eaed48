# K240: plain keys miss after every caller's date has stepped forward by 5 s

**Found by.** An independent test of the fix of [K5](K5-clock-lost-time.md), whose cost it is.

**How it shows.** On one machine, or in a fleet that follows one time server, the date is set 6 s forward. All earlier plain keys miss. So they do
on a node that was frozen with its clock for as long.

**Cause.** That is all that a node sees of a snapshot which is 6 s old, once its own date has been set. That run must miss.

**Test.** `tests/known_bugs/test_store_node.py`.
