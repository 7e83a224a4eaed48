# K191: Two releases of a model plugin shared blocks

**Found by** an independent test of the engine adapters.

**How it showed.** A plugin's new release changed a helper file that its layers call. A server with it reloaded the
old release's blocks, and 6 of 6 answers were wrong.

**Cause.** Only the files that define a layer's class were hashed, and a release was known only from `__version__`.

**Fix.** Every package that brings a layer, a quantization method or an engine's plugin is hashed whole, with the
releases of all that it requires. The engines, transformers and torch still count by their release. A library that a
plugin uses without requiring it is not seen.

**Test.** `test_a_plugins_helpers_and_the_releases_that_it_requires_count` in `tests/engines/test_adapters.py`.

**Cost.** Servers with such packages start with an empty cache once, and read those packages at launch.
