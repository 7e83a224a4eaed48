# K1325: A write of a few tensors past the engine's calls goes unseen

**Found by** the work on [K1180](K1180-other-code-or-weights-share-blocks.md), of which it is the rest.

**How it showed.** One layer of a hundred is set to zero, and the sample of the weights stays the same. The server's blocks would then be stored under the old weights' fingerprint.

**Cause.** Such a write leaves no trace but its bytes, and only a sample of those is read.

**Fix.** None. Version counters miss it, and reading all weights for each offload costs about a step. [The design entry](../unseen-changes.md) has the numbers. Reset the engine's cache after such a write.

**Test.** `test_samples_notice_a_write_of_one_tensor` in `tests/engines/test_adapters.py`, which is expected to fail.
