# K747: On Valkey, replicas with different secrets delete each other's blocks

State: Fixed

**Found by** a review of the manual (X24). A reload by one replica made the other's block miss.

**Cause.** A tag of an unknown secret counted as damage, since only a deleted block could be stored again after a change of secret.

**Fix.** Each request names the secrets that its executor knows. The library passes over writes with another tag or none, so the caller stores its own beside them. Only a wrong tag of a known secret deletes a write.
A block's spare writes now form a list, of which a search reads eight. Release 0.10 reads the first as before. This ends X24.

**Test.** [test_protection.py](../../tests/valkey/test_protection.py).

**Cost.** With a secret, the server reads two more fields for each block. A block that is stored again takes its room twice, and a reload of the spare one more round trip.
