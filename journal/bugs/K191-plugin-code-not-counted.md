# K191: Two releases of a model plugin shared blocks

**Found by** an independent test of the engine adapters.

**How it showed.** A plugin's new release changed a helper file that its layers call. A server with it reloaded the
old release's blocks, and 6 of 6 answers were wrong.

**Cause.** Only the files that define a layer's class were hashed, and a release was known only from `__version__`.

**Fix.** Every package that brings a layer, a quantization method or an engine's plugin is hashed whole, with the
releases of all that it requires. The engines, transformers and torch still count by their release.

That left out a library that a plugin uses without requiring it. So the import statements in a plugin's files, and in
a model's own code, are followed too: an installed library counts by its release, and a loose module by its files and
its own imports. The text is read because the set of loaded modules differs between processes. A module whose name
is computed at run time is not seen.

**Test.** `test_a_plugins_helpers_and_the_releases_that_it_requires_count` in `tests/engines/test_adapters.py`.

**Cost.** Servers with such packages start with an empty cache once, and read those packages at launch.
