# K1229: A `recipe_file` under an unknown home stopped the engine

**Found by** an independent test of the engines.

**How it showed.** With `~no-such-router/recipe.json` the server started, and exited at its first request.

**Cause.** `Path.expanduser` raises RuntimeError, and only OSError was caught.

**Fix.** It is a warning, as for any other path that cannot be written. So is a name with a NUL.

**Test.** `test_a_recipe_file_that_cannot_be_written_costs_only_a_warning` in `tests/engines/test_adapters.py`.
