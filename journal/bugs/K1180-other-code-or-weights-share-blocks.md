# K1180: Servers with different code or weights shared blocks

**Found by** a review of the manual's caveats.

**How it showed.** No fingerprint covered a library that was edited in place, a module that was imported by a computed name, or another build of the engine with the same version. Nor were weights noticed that a trainer wrote past the engine's calls.

**Cause.** A release counted by its installer's record, and an engine by its version. Weights were read only after a call that could change them.

**Fix.** Any file that differs from its installer's record counts by its bytes, and so does an engine that has no record. A computed import makes all that is importable count. Each offload checks a sample of the weights. Two cases stay open: [a write of a few tensors](K1325-write-of-a-few-tensors.md), and [another build of the engine](K1329-another-build-of-the-engine.md). [The design entry](../unseen-changes.md) has the options and the costs.

**Test.** The tests of edits, builds, computed names and samples in `tests/engines/test_adapters.py`, and `test_weights_that_are_written_past_the_engine_store_nothing_under_the_old_ones` for each engine.
