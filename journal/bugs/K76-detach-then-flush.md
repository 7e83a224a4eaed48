# K76: After a detach, a flush killed the scheduler

Found by an independent test of the SGLang backend. `TypeError` on every rank, at the next flush,
update or attach.

**Cause.** The list of harmless settings was read anew from an argument that a detach unsets.

**Fix.** It is read once, at launch.

**Test.** In tests/engines/test_sglang_requests.py:
`test_a_detached_server_flushes_updates_and_attaches_again`.

**Cost.** None.
