# K1166: A store on one machine serves expired blocks if it reboots with its date behind

State: Open

**Found by** an independent test on real processes. 16 of 16 blocks were served 4.7 s late.

**Cause.** The timer leaves out the reboot, and the only date agrees with it.

**Fix.** None. The kernel's flag for a synchronised clock was read, and is unset here with a right date. [The design](../fresh-dates.md) argues that any fix breaks promise 2.

**Test.** [test_clocks.py](../../tests/known_bugs/test_clocks.py), which is expected to fail.
