# K861: A block whose encryption key was removed is not stored again

State: Fixed

**How it ended.** A write notes the id of its key, in memory, on drives and in copies. Each request names its sender's keys, and the node passes over other writes by [the filter that also hides by date](../timer-and-store-date.md). It keeps one write for each key, so two replicas with different keys both hit. The tests are in `tests/security/test_encryption.py`.
A write of release 0.11 has no id, so it behaves as before.

The rest of this page is about release 0.11.

**Found by** a review of the manual (X42). After a rotation, a prompt that was idle during step 4 misses as `wrong_key`, while its offloads end as `hit`. Its matches keep it from being evicted.

**Cause.** The store does not know which key a write has, and a reader must not delete a block that others can read.

**Fix, on Valkey.** As for tags in K747, each request names its keys. The library passes over writes of other keys, so the caller stores its own beside them.

It stays open on kvpact's own nodes. Left to try: the same there. A node would have to keep each write's key id in memory and on its drives, which is a change of format, and choose among a block's writes by it in every walk, claim and read.
Letting the reader drop or shorten the write was weighed, and not built: one replica with a wrong key would then destroy the others' blocks.

**Tried,** with no change of format: a reader told the node of a write that it could not decrypt, and the next offload stored its own beside that. The block then hit from the second request on.
But with one replica that had a wrong key, the two hid each other's writes in turn. The other replica hit in 0 of 50 requests, where it hits in all today, and the node held 101 writes of the one block. It was not kept.

**Test.** [test_protection.py](../../tests/valkey/test_protection.py). 

**Cost.** An encrypted write on Valkey has one more field, which 0.10 passes over. For a write of 0.10 the server copies one slice, once, to read the id.
