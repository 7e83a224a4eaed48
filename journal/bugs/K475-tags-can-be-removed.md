# K475: On Valkey without TLS, a forger can pass a slice off as one of release 0.9

**Open.** Found while [tags](../authenticated-slices.md) were designed.

**How it shows.** With a secret and no other setting, whoever can change Valkey's answers removes a slice's tag, changes
the slice and mends its checksum. The reload hits.

**Cause.** What 0.9 stored must still hit, and it has no tag. All that a reader could learn of a block's age comes over the
same path as the block. A signed mark that says "this store has no old blocks" can be withheld. A signed permit that says "it has some"
would be written by any rank that is shown a made-up old store. So the knowledge must come from the operator.

**What closes it.** Any one of `valkeys://` (for the path, not the server), `KVPACT_VALKEY_TAGS=required`, and encryption. A release that no
longer reads 0.9's blocks can make `required` the default. Until then, an executor that copies a hot block gives the copy a tag, even if the original had none.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.
