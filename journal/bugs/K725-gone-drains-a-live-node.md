# K725: a second `drain --gone` drains the healthy node at that address
State: Fixed

Found by an independent test of the operator's tools. The replacement exited, and stayed out.

**Cause.** The command acted on whichever node had the address.

**Fix.** It refuses a running node, and a repeated command finds the node that was given up on.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** The refusal takes 5 s, since a record outlasts its process.
