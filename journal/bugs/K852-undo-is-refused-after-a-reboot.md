# K852: `drain --undo HOST:PORT` is refused if the machine has ever rebooted

State: Fixed

Found by an independent test of the operator's tools. It works in 0.10.

**Cause.** The fix of K831 took any absent id at that address for a later one.

**Fix.** While a drain bars the address, no absent id can be later than the drained one.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.
