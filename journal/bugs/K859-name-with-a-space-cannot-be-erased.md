# K859: a tenant whose name ends in a space cannot be erased once the nodes have forgotten it

State: Fixed

An independent test of the operator's tools found it. The bytes of 40 expired blocks stayed.

**Cause.** K776's fix refuses such a name unless a node knows it.

**Fix.** `erase --force` takes it, and the refusal says so.

**Test.** `tests/membership/test_proofs_of_commands.py`. It was seen to fail without the fix.

**Cost.** None.
