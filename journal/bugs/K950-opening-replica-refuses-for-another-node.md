# K950: A replica that is opening refuses calls for another node's fault

State: Open

**Found by** seed 39608 of the simulation, on 0.10. It was first taken for a flaw of the checks. No wrong answer comes of it.

**How it shows.** A replica has just opened, and takes work since one link is up. That node dies. A call that needs only another, healthy node is then refused as `store_unhealthy`.
In that seed it lasted under 20 ms. A caller that waits for `wait_ready` usually has all links up by then.

**Cause.** A new link carries no work until the other nodes' logs have been read, or those nodes have been given up on. Until then its node counts as sick, and with all nodes sick the replica refuses.

**Left to try.** No fix was built. A replica that has once taken work could queue it for a node that is still being greeted.

**Test.** `tests/simulated/test_found_by_seeds.py`, expected to fail. It holds that link's wait open.
