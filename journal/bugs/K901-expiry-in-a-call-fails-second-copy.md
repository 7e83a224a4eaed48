# K901: an offload of two copies fails if its stored block expires during the call

State: Fixed

An independent check of clients' records found it. The reason is `no_second_copy`, and nothing is lost.

**Cause.** `Seconds._copy` allowed only for the call's own expiry. An executor does not know that of an earlier write.

**Fix.** The node notes the expiry of each write that such an offload finds. If the copy fails and that time, or a shortened one, has come, it answers that no copy is needed.
The block ends as `hit`, as it does with one copy.

**Test.** `tests/simulated/test_expiry_during_a_copy.py`.

**Cost.** A record for each hit, while its offload is open.
