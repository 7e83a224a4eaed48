# K145: A long weight version ended all caching

Found by an independent test of the SGLang backend. After one version of 1,025 characters nothing
was stored, whatever came later.

**Cause.** The executor refused the name, and a rank passes through every name in turn.

**Fix.** A name that is too long is cut, and ends with a digest of the whole.

**Test.** In tests/engines/test_sglang_requests.py:
`test_the_generation_follows_the_weight_version`.

**Cost.** `kvpact retire` takes the shortened name.
