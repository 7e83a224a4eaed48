# K550: On Valkey, a forger can pass the store off as one of 0.9

State: Fixed

**Found by** the work on K475. Someone on the network path before any replica's first reload could pass the store off as one of release 0.9, and then forge slices.

**Cause.** The default takes untagged slices where the server shows signs of 0.9, and nothing proves those.

**A first fix, in 0.11.** An executor that has heard all servers by its first request, and seen no such sign, enters in the log that tags are required. Every server and machine then keeps that.
A stranger on the path is kept out by [K389](K389-secret-and-other-servers.md)'s fix. Untagged blocks miss without being deleted.

What stays is someone who controls the server itself, and a machine that has never used the store.

Argument: in one run a new machine joins a store that 0.9 has filled, whose blocks must hit until `kvpact upgrade`. In the other, the server hides its log and shows the same libraries and untagged slices.
Release 0.9 wrote nothing that depends on the secret, so the replica gets the same bytes in both. Only the operator knows which it is, and says so by `KVPACT_VALKEY_TAGS=required`.

**Fix.** Since only the operator knows, nothing that the server says counts any more: tags are required unless `KVPACT_VALKEY_TAGS=optional`. The signs of 0.9, their marks and the round trip that looked for them are gone.

**Test.** `tests/valkey/test_protection.py`. `tests/valkey/test_upgrade.py` opens stores of 0.7 and 0.9 with a secret.

**Cost.** With a secret, untagged blocks miss until that variable is set. They are not deleted.
