# K931: an offload that repeated one key thousands of times stalled Valkey

State: Fixed

**Found by** an independent test of Valkey, in two runs of two. In a store that had been given an expiry, one offload had the same key 4,096 times. The server stopped answering other replicas for 1.5 s at a time.

**Cause.** The limit of 64 repeats, which fixed [K850](K850-repeated-key-with-expiry-stalls-node.md), was only in kvpact's own nodes. And the work was quadratic: the index of names checked all of a name's keys for each new one,
and an expiry searched them all for each repeat.

**Fix.** The library has the same limit. The index checks three keys for each new one, and a call searches each name once.
The longest pause in that run is now 0.01 s. With 64 keys, each 64 times and with an expiry, it is 0.43 s (one run each).

**Test.** [test_repeats_on_valkey.py](../../tests/valkey/test_repeats_on_valkey.py).

**Cost.** Further repeats fail as `store_full`, as the manual says.
