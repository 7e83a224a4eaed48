# K373: The fingerprint did not say where a plugin's files lay

**Found by** an independent test of the engine adapters.

**How it showed.** `acme/ops` linked to `ops_v1` on one server and to `ops_v2` on another. They shared blocks, and 6
of 6 answers were wrong.

**Cause.** Files counted by base name and content, and a linked folder was entered once, whatever led to it.

**Fix.** A file counts with its path in the package. A link is skipped only if it leads back to a folder above it.

**Test.** `test_a_plugins_helpers_and_the_releases_that_it_requires_count` in `tests/engines/test_adapters.py`.

**Cost.** Servers with plugins, or whose model's own code imports a library, start with an empty cache once.
