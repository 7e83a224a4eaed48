# K374: An edit of a library that kept its version was not in the fingerprint

**Found by** an independent test of the engine adapters.

**How it showed.** A plugin's helper was installed with `pip install -e`, and edited on one server. 6 of 6 answers
were wrong. Two builds of one version, as from two commits, have the same fault.

**Cause.** Whatever had a version counted by that alone.

**Fix.** A release counts with the hashes that its installer recorded. An import counts by its files unless it finds a file of
such a record, which an editable install, or a folder that hides or shares a release's name, does not.

An independent test of the first form found that it ended the launch on a zipped module and on a folder that a killed pip had left,
walked a large editable library once for each imported name, and split equal editable installs. Those are mended.

**Test.** `test_a_plugins_helpers_and_the_releases_that_it_requires_count` in `tests/engines/test_adapters.py`.

**Cost.** Servers with plugins, or whose model's own code imports a library, start with an empty cache once.
Different builds of one version no longer share. A file that is edited in place after an ordinary install was
not seen until [K1180](K1180-other-code-or-weights-share-blocks.md).
