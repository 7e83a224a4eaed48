# K738: Thousands of waits that end together hold up other calls

State: Open

Found by an independent test of the client and the executor. With 3,000 of them, a lookup took 0.6 s.

**Cause.** All their last walks begin in one turn.

**Left to try.** Not tried. Under the common budget they would end seconds late, so they must begin earlier too.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
