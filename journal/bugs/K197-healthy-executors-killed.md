# K197: SGLang killed healthy executors that waited for a late peer

**Found by** an independent test of the engine adapters.

**How it showed.** With `peer_timeout_s` at 5, a prefetch that one rank saw cancelled had the other ranks' executors
killed.

**Cause.** The fix of [K77](K77-frozen-executor.md) gave a read a fixed 3 s past its deadline, but a yes vote waits
`peer_timeout_s` for a peer.

**Fix.** The limit is `peer_timeout_s` and the 2 s of promise 3, which is 3 s by default as before.

**Test.** `test_a_read_that_waits_for_a_late_peer_costs_no_executor` in `tests/engines/test_sglang_stretches.py`.

**Cost.** With a longer `peer_timeout_s`, a frozen executor holds a read longer.
