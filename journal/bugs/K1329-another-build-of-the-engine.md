# K1329: Two builds of an engine that have one version share blocks

**Found by** the work on [K1180](K1180-other-code-or-weights-share-blocks.md), of which it is the rest.

**How it showed.** Two installs of one version differ in a file that has no layer, and each fits its own record. Their code has one digest.

**Cause.** An installed engine counts by its version, by its layers' files, and by edits since its install.

**Fix.** None. Hashing the engine whole mended it, and was taken back: it changes every fingerprint, so nothing that 0.12 has stored would hit. [The design entry](../unseen-changes.md) has the detail. Give such a build a version or a generation of its own.

**Test.** `test_another_build_of_the_engines_version_counts` in `tests/engines/test_adapters.py`, which is expected to fail.
