# K46: A flush missed a change in another attention group

Found by an independent test of the SGLang backend. The unchanged group was served old pages, and
stored new ones under the old fingerprint.

**Cause.** A flush compared only its own group's weights, since groups flush at different steps.

**Fix.** The fingerprint is taken over the whole server when the request comes, which all ranks
handle together. Where the other groups cannot be asked, the fingerprint is random.

**Test.** In tests/engines/test_sglang_requests.py:
`test_a_flush_finds_a_change_in_another_attention_group`,
`test_a_flush_that_is_refused_still_finds_the_change`.

**Cost.** A flush that SGLang refuses hashes the weights too. Under local control broadcast, a flush
now ends sharing, as an update did. The identity has a new edition, so what earlier releases stored
is not served, and caches start empty once.
