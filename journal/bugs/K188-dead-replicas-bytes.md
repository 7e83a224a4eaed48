# K188: A killed replica's late bytes hid a write that was stored after its death

**Found by** an independent test of the core.

**How it showed.** A replica's link to a node was cut for 2.5 s, and it was killed with an offload unsent. Another
stored the same key. Once the link healed, that block missed for good.

**Cause.** A killed process closes its sockets gracefully, so its kernel went on sending. The node completed the
dead write after the stored one, and no verdict could follow.

**Fix.** A link to a node is set to end by a reset from its start, so unsent bytes die with the process. Bytes that
a proxy has already taken still arrive; that case is [K181](K181-verdict-dies-with-its-replica.md).

**Test.** `tests/faults/test_dead_ranks_bytes.py`.

**Cost.** Two system calls for each link.
