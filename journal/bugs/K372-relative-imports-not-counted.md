# K372: A helper's relative import was not in the fingerprint

**Found by** an independent test of the engine adapters.

**How it showed.** A plugin imported `helpers/ops.py` from a folder without `__init__.py`, and that imported
`.consts`. Two servers with different constants shared blocks, and 6 of 6 answers were wrong.

**Cause.** Of such a folder only the named module counts, and only absolute imports were followed.

**Fix.** Each file carries the place where an import finds it, so relative imports are followed too.

**Test.** `test_a_plugins_helpers_and_the_releases_that_it_requires_count` in `tests/engines/test_adapters.py`.

**Cost.** Servers with plugins, or whose model's own code imports a library, start with an empty cache once.
