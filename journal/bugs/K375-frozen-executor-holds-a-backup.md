# K375: A frozen executor that held a backup blocked SGLang's `/flush_cache`

**Found by** an independent test of the engine adapters, on a whole SGLang server.

**How it showed.** On an idle server the flush failed after its 40 s, and nothing more was backed up.

**Cause.** A backup has no deadline, and only an update of the weights ended its wait.

**Fix.** A backup also stops waiting once its executor has been silent for `peer_timeout_s` and 2 s. It is
cancelled, and the executor is replaced as for a read. The finder's flush then took 6 s.

**Test.** `test_a_frozen_executor_does_not_hold_a_backup_for_good` in `tests/engines/test_sglang_stretches.py`.

**Cost.** None without that fault.
