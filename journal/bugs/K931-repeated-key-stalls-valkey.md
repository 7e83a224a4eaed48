# K931: an offload that repeats one key thousands of times stalls Valkey

State: Open

An independent test of Valkey found it, in 2 of 2 runs. In a store that had been given an expiry, one offload had the same key 4,096 times. The server stopped answering other replicas. Distinct keys did no harm.

**Cause.** The limit of 64 repeats, which fixed K706, is only in kvpact's own nodes. And `add` in names.lua checks every earlier key of the name.

**Left to try.** No fix was tried: it was found too late. The executor could apply that limit for every kind of store.

**Test.** `tests/known_bugs/test_repeats_on_valkey.py`, expected to fail. It shows the missing limit, and does not time the server.
