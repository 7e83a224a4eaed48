# K743: An idle gateway stayed ready while all nodes were silent

State: Fixed

**Found by** an independent test of tenants and routers. `/readyz` gave 200 after 20 s.

**Cause.** A catalog learned of silence only from queries.

**Fix.** It pings one node a second, and one more for each that is in trouble.

**Test.** [test_gateway.py](../../tests/routers/test_gateway.py), seen to fail without the fix.

**Cost.** One ping a second for each catalog, which in a large store may need a dial.
