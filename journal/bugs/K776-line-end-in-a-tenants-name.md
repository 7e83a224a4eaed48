# K776: `erase` and `quota` succeed for a name that ends in a carriage return
State: Fixed

Found by an independent test of the operator's tools. The tenant that was meant still hit.

**Cause.** Names are compared exactly, so that was another tenant.

**Fix.** Both refuse a name with blank space at an end, unless a node knows that very tenant. Valkey cannot tell, so `erase` is unchanged there.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** Such a tenant gets a quota only after its first call.
