# K1198: With two machines, one date that is ahead hides retained blocks

State: Open

**Found by** an independent test on real processes. 16 of 16 missed for as long as the date was wrong.

**Cause.** Of two dates that disagree, a read goes by the later.

**Fix.** None. Going by the timer serves late if both machines have stood still, which looks the same. [The design](../fresh-dates.md) has the argument.

**Test.** [test_clocks.py](../../tests/known_bugs/test_clocks.py), which is expected to fail.
