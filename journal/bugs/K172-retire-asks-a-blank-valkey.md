# K172: `retire` succeeded without retiring, if Valkey's first address had come back blank

**Found by.** An independent test of the operator's tools.

**How it showed.** One server of three had lost its `nodes.conf`. `retire --force` said "1 of 1 nodes" and
exited with 0, and the other two went on serving the generation.

**Cause.** It believed the first seed that answered, although that knew no hash slots.

**Fix.** It asks every seed, and retires on every member that any of them knows, those without slots too. If
some slots have no known owner, it says so and fails.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None.

**An independent test of the fix** found that it had broken `retire` through a seed that leads to any member:
one was skipped. Each member is now reached by whichever of its addresses answers under its name.
