# K1154: Copies that a restored node makes or hands over pass for new

State: Fixed

**Found by** two independent tests. With the ban's only node away, restored nodes made new second copies, and 28 of 96 and 55 of 100 erased blocks were served.

**Cause.** A taker called a copy new if it was written after the taker's start. Its age came from the giver's timer, which leaves out downtime and goes back.

**Fix.** Each piece says whether its giver serves it. See [the design](../whole-logs-and-old-writes.md). To a node of 0.12, a withheld piece is given an age of a year.

**Test.** [test_quarantine.py](../../tests/store/test_quarantine.py), with the taker's timer far ahead and far behind.
