# K707: After a scale-in, a replaced executor never finds the Valkey cluster

State: Open

**Found by** an independent test of Valkey. It still refused all work 20 s later.

**Cause.** An executor starts from the seeds alone. Noting the last members on the machine is left to try; they must be checked by name, since an address may have gone to another cluster.

**Fix.** None has been tried since 0.10.

**Test.** Its script runs in [test_scripts.py](../../tests/known_bugs/test_scripts.py), and is expected to fail.
