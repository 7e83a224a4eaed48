# K747: On Valkey, replicas with different secrets delete each other's blocks

State: Open

**Found by** a review of the manual (X24). A reload by one replica makes the other's block miss.

**Cause.** A tag of an unknown secret counts as damage, which also lets a block be stored again after a change of secret. Leaving it would keep that block from ever being replaced, so this goes with K550.

**Fix.** None has been tried since 0.10.

**Test.** [test_valkey.py](../../tests/known_bugs/test_valkey.py), expected to fail.
