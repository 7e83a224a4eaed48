# K526: An offload of two copies fails behind a rival with no fault

State: Fixed

**Found by** the simulation. Seed 23648 ends one as `rival_write`.

**Cause.** A second copy [did not count as a long transfer](../waiting-for-a-second.md). And a node kept an offload's last 0.3 s of patience from a rival that had not moved for 0.3 s.
But a rival that works on other nodes may take 0.7 s to say so. In that seed its verdict came 2 ms after the offload had failed.

**Fix.** A rival whose write is complete gets those 0.7 s. Chains that outlast all of an offload's patience are [K377](K377-failures-behind-rivals.md).

**Test.** `tests/store/test_claims.py`, and the seed in `tests/simulated/test_rivals.py`.

**Cost.** An offload may spend its last 0.3 s on a rival that has just got stuck.
