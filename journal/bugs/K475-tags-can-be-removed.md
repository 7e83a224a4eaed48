# K475: On Valkey without TLS, a forger could pass a slice off as one of release 0.9

**Found** while [tags](../authenticated-slices.md) were designed.

**How it showed.** With a secret and no other setting, whoever could change Valkey's answers removed a slice's tag, changed
the slice and mended its checksum. The reload hit, in any store and at any time.

**Cause.** What 0.9 stored must still hit, and it has no tag.

**Fix.** An executor takes such a slice only if a server has a function library of 0.9 or earlier, and only until the log has the entry of `kvpact upgrade`.
Neither can be turned back. No library counts that appears after the executor's first reload, and a log only grows, also in each machine's copy.

It looks until the first reload, and not only at its start, so that replicas of both releases may start at once. It leaves a mark beside the old libraries, since the manual lets operators delete those.

**Cost.** In a store that 0.9 never used, replicas with different secrets no longer share blocks. Nor does a replica of 0.9 that is the first of its kind, with those that have reloaded already.
`KVPACT_VALKEY_TAGS=optional` allows both.

**Test.** `tests/valkey/test_protection.py`.

## K550: what cannot be closed by default

A forger who is on the path before an executor's first reload can show it a made-up library of 0.9, and hide the upgrade from a machine that has never heard of it.

Take a real store of 0.9, and a forger who answers just as that would. A new executor has only its settings, its secret and those answers, and 0.9 signed nothing. So it acts
alike on both: either the real blocks miss, or the forged ones hit. A signed mark that says "no old blocks here" can be withheld. A signed permit that says "there are some" would be
written by the executor that was deceived. So that knowledge must come from the operator: `valkeys://`, `KVPACT_VALKEY_TAGS=required` or encryption.

A release that no longer reads 0.9's blocks can make `required` the default. Until then, an executor that takes an untagged block and copies it gives the copy a tag.

`tests/known_bugs/test_valkey.py` has this case, expected to fail.
