# K858: `drain --gone HOST:PORT` forgets only the first dead id of that address

State: Fixed

Found by an independent test of the operator's tools. It exited with 0, and `erase` still waited for the node.

**Cause.** It took the first absent id, which was from before a reboot.

**Fix.** It gives up on all absent ids of the address. It still spares the present member there, and exits with 1 if that is silent too.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.
