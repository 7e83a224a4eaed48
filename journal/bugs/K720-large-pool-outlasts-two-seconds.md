# K720: With large pools, calls end over 2 s after an executor's fault

State: Fixed

Found by an independent test of the client and the executor. It took 2.5 to 3.5 s with 48 GiB mapped.

**Cause.** Calls end only once the kernel has unmapped every page of the dead executor.

**Fix.** A thread unmaps the pools whenever the executor has mapped 6 GiB more of small pages, as a node does with its files. Huge pages do not count.
The same case then took 1.1 s.

**Test.** `tests/executor/test_large_pools.py`.

**Cost.** With over 6 GiB of pools in small pages, a slot's pages are faulted in again at most uses. That was not measured.
