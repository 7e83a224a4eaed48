# K109: two executors on one pool did not check each other's slots

**Found by** an independent test of the client. One stored the bytes that the other had reloaded.

**Cause.** A submit looked only at its own executor's claims.

**Fix.** After claiming, it checks the claims of the pool's other executors. Two `HostPool` objects that wrap one file
still know nothing of each other.

**Test.** `tests/client/test_shared_pool.py`.

**Cost.** One pass over a call's slots for each other executor of the pool.

**A regression, mended.** An independent test found that with eight executors on a pool, a submit of 4,096 keys took
2 ms, since those passes were in Python. They are now in C.
