# K878: Many new tenants stall a node

State: Fixed

Found by an independent test of the core. With 256 new tenants at a time, nodes stood still for a second and shed offloads.

**Cause.** Since K627's fix each tenant's first offload adds its life to the log. Each such entry began a sweep for revoked blocks, and was synced by itself.

**Fix.** A life begins no sweep, and those of one turn are saved together.

**Test.** `tests/retention/test_lives.py`.

**Cost.** None.
