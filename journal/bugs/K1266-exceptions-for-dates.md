# K1266: Promises 7 and 9 have exceptions for dates that disagree

State: Necessary for two machines

**Found by** reading the history of the promises.

**Cause.** With two machines that disagree, nothing says which is right.

**Fix.** The exception for Valkey is gone. [The design](../fresh-dates.md) argues that the other two are necessary. A review found that this holds only for two machines. Among more, a round could go on past a date that is under 1 s off, which has not been tried. Promise 7's now also covers machines that do not answer, which is the cost of [K1164](K1164-one-machine-decides-alone.md)'s fix.

**Test.** [test_store_date.py](../../tests/retention/test_store_date.py) holds what two dates do.
