# K795: A paused node prolongs a short wait

State: Open

Found by an independent test of the client and the executor. A match with `wait_s=0.2` took 0.85 s.

**Cause.** A wait's first walk is never cut short.

**Left to try.** Not tried. Cutting it would also end walks that are only slow, whose blocks are stored.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
