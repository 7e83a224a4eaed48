# K550: On Valkey, a forger can pass the store off as one of 0.9

State: Open

**Found by** the work on K475. Someone on the network path before a replica's first reload can pass the store off as one of release 0.9, and then forge slices. TLS, required tags or encryption prevent that.

**Cause.** The default takes untagged slices where the server shows signs of 0.9, and nothing proves those. Requiring tags unless the operator says otherwise is left to try; untagged blocks must then miss without being deleted.

**Fix.** None has been tried since 0.10.

**Test.** [test_valkey.py](../../tests/known_bugs/test_valkey.py), expected to fail.
