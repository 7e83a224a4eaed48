# K147: A pause waited for a gap in the traffic

Found by an independent test of the vLLM connector. With a slow store, a pause or a sleep took 4-14
s.

**Cause.** Each request that came during the pause opened a match, and a pause ends only when
nothing is open.

**Fix.** A paused engine sends no match on arrival.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_requests_that_come_during_a_pause_do_not_prolong_it`.

**Cost.** Those requests are matched after the pause.
