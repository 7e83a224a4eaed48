# K282: after an executor's restart, a repeat on every rank withdraws a sound block

**Found by** an independent test of the fix that numbered the repeats of [K1](K1-reused-name.md). No release has it.

**How it showed.** All ranks repeated a stored offload, one executor was replaced, and all repeated it again. The block was withdrawn.

**Cause.** The count of repeats died with the executor, while the write outlived it. So the ranks asked different questions.

**Fix.** The count lies beside the write, in shared memory.

**Test.** `test_repeats_on_every_rank_change_nothing_whatever_executor_counts_them`, in `tests/simulated/test_withdrawals.py`.

**Cost.** Up to 256 KiB more shared memory a rank, and one more word written for each offload.
