# K771: a drained node rejoins when a reboot empties its directory
State: Fixed

Found by an independent test of the operator's tools. The next reboot of that machine lost 25 of 40 retained chains.

**Cause.** The map knew a drained node only by its id.

**Fix.** `kvpact drain` also bars the address, and a new node there counts as drained. The chart's hook and `--gone` bar none, since a successor is expected.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** A replacement at a drained node's address needs `drain --undo`. The map has a new field, `barred`, which editors of 0.10 keep but do not obey.
