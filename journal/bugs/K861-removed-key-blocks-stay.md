# K861: A block whose encryption key was removed is not stored again

State: Open

**Found by** a review of the manual (X42). After a rotation, a prompt that was idle during step 4 misses as `wrong_key`, while its offloads end as `hit`. Its matches keep it from being evicted.

**Cause.** The store does not know which key a write has, and a reader must not delete a block that others can read.

**Fix, on Valkey.** As for tags in K747, each request names its keys. The library passes over writes of other keys, so the caller stores its own beside them.

It stays open on kvpact's own nodes. Left to try: the same there. A node would have to keep each write's key id in memory and on its drives, which is a change of format, and choose among a block's writes by it in every walk, claim and read.
Letting the reader drop or shorten the write was weighed, and not built: one replica with a wrong key would then destroy the others' blocks.

**Tried,** with no change of format: a reader told the node of a write that it could not decrypt, and the next offload stored its own beside that. The block then hit from the second request on.
But with one replica that had a wrong key, the two hid each other's writes in turn. The other replica hit in 0 of 50 requests, where it hits in all today, and the node held 101 writes of the one block. It was not kept.

**Test.** [test_protection.py](../../tests/valkey/test_protection.py). [test_removed_key.py](../../tests/known_bugs/test_removed_key.py) shows what stays, and is expected to fail.

**Cost.** An encrypted write on Valkey has one more field, which 0.10 passes over. For a write of 0.10 the server copies one slice, once, to read the id.
