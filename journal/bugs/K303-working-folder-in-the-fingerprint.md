# K303: A folder of logs split equal servers, or ended the launch

**Found by** an independent test of the engine adapters.

**How it showed.** A plugin had an unused `import wandb`, and one server's working folder had a `wandb` folder of
past runs. The servers shared nothing. If a file there could not be read, the launch failed. No release had this.

**Cause.** The fix of [K191](K191-plugin-code-not-counted.md) took any folder on the path for a package, as Python
does, and hashed all of it.

**Fix.** Of a folder without `__init__.py`, only the module that an import names counts. Files that cannot be read
are left out. vLLM's log now has the code's fingerprint too.

**Test.** `test_a_plugins_helpers_and_the_releases_that_it_requires_count` in `tests/engines/test_adapters.py`.

**Cost.** None.
