# K803: SGLang's cache carries pages into the next generation

State: Fixed

An independent review of the adapters' fixes found it. With `write_back`, pages of a retired generation were stored under the next one.

**Cause.** A new weight version leaves SGLang's cache as it is, and a backup took the generation of its moment.

**Fix.** If the cache has pages when the version changes, the adapter notes from then on which pages the tree takes from requests that began later. A backup needs all its pages to be
among those, and is dropped if the version changes while it is queued. A flush ends this. The generation cannot go into the tree's key: SGLang hashes that into each page's name, in Rust too.

**Test.** The three tests of an earlier generation in `tests/engines/test_sglang_terms.py`. None has a request that runs across the change, or a backup that is queued then.

**Cost.** Until a flush, each prompt is hashed once more, and `write_back` copies as much as `write_through`. A page that waits behind 131,072 newer ones for its backup is not stored.
