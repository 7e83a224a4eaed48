# K872: An earlier expiry misses a write that is on its way to a drive

State: Fixed

Found by an independent test of expiry with failing drives. A drive hung during a write, memory evicted that chat, and it was given 2 s. It hit once the drive answered.

**Cause.** The search for writes to shorten saw only memory and the drive's index.

**Fix.** It includes the writes that the drive is being given. Lists that cannot be read are covered by the fix of [K811](K811-expiry-misses-unopened-drive.md).

**Test.** `tests/simulated/test_absences.py`.

**Cost.** Some work for each block that goes to a drive. Not timed.
