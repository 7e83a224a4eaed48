# K301: A plugin's kernels and linked folders were not in the fingerprint

**Found by** an independent test of the engine adapters.

**How it showed.** Two builds of a plugin had one version, and differed in a C++ file that it compiles at its start.
They shared blocks, and 6 of 6 answers were wrong.

**Cause.** Only `.py` and `.so` files were hashed, and linked folders were not entered.

**Fix.** Every file of the package counts, but for those in `__pycache__` and hidden folders. Links are followed.

**Test.** `test_a_plugins_helpers_and_the_releases_that_it_requires_count` in `tests/engines/test_adapters.py`.

**Cost.** Servers with plugins start with an empty cache once. A plugin that writes into its own folder shares less.
