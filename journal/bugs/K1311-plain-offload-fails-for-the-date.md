# K1311: An offload with no expiry fails as `clock` if it finds an expiring write that is not confirmed

State: Open

**Found by** a review of [K1195](K1195-offload-confirms-expired-block.md)'s fix. It takes a pause of the caller's machine, dates in doubt, or too few witnesses. 0.12 reported such a write as a hit, expired or not.

**Cause.** The offload could store the block anew. But its node has already answered the claim, and repeats that answer to all ranks.

**Fix.** None was built. A claim whose date is refuted would have to be made again by all of a replica's executors. Claiming with a date that hides all expiring writes, while the last round had too few witnesses, would end most cases.

**Test.** [test_clocks.py](../../tests/known_bugs/test_clocks.py), which is expected to fail. The simulation's checker allows it while the date is in doubt or witnesses are away.
