# K154: killed replicas left keys on Valkey that nothing removed

**Found by.** An independent test of Valkey as the store.

**How it showed.** After 20 kills, keys without an expiry filled a server with `volatile-lru`.

**Cause.** A batch's slices were all sent before the call that gave their keys a life.

**Fix.** Each slice is followed at once by an `EXPIRE`, in the same system call as its last bytes. For a cut
between the two, `kvpact retire` gives a life to any key that lacks one. Making the keys before the slices was
tried first, and still left 4: a full server evicted them before their slices came.

**Test.** `tests/valkey/test_late_and_abandoned.py`.

**Cost.** One more command for each slice.
