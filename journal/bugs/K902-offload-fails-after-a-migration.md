# K902: an offload fails just after a Valkey migration that succeeded

State: Open

A test that failed 6 of 160 runs showed it, and an independent review judged that it breaks promise 7. The reason is `node_unhealthy`, and nothing is lost.

**Cause.** An executor learns the new owners every 1 to 3 s, or when the old owner turns a block away. That block's offload fails.

**Fix.** None has been tried. The offload could go to the new owner once the executor knows it.

**Test.** None yet. The case `migration` in `tests/valkey/test_every_write.py` showed it by chance at dbb44bdc.
