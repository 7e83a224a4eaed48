# K1327: SGLang stored pages that may rest on another backend's

**Found by** an independent test of the engines, by reading.

**How it showed.** kvpact is detached, another backend is attached and detached, and kvpact comes back with no flush. It went on storing. No wrong answer was seen.

**Cause.** The other backend may have loaded pages of other weights into the tree, and nothing noted that.

**Fix.** After another backend, ours is off until the cache is empty or flushed.

**Test.** `test_nothing_is_stored_on_top_of_what_another_backend_may_have_loaded` in `tests/engines/test_sglang_weights.py`.
