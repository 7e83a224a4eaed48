# K300: In a MultiConnector, a request could still defeat the clearing

**Found by** an independent test of the engine adapters.

**How it showed.** After an update of an idle engine, one request for its prompt's log-probabilities ran at once. 18
of 18 later answers came from the old weights' blocks in vLLM's own cache.

**Cause.** The hold of [K106](K106-request-that-reads-no-cache.md) was set when vLLM asked the connector. A
MultiConnector stops at the first connector that answers "not known yet", and vLLM overrules that answer for such a
request.

**Fix.** The hold is decided where a starting request is given its blocks, whether or not the connector was asked.

**Test.** `test_a_request_waits_for_the_clearing_although_another_connector_answers_first` in
`tests/engines/test_vllm_beside_others.py`.

**Cost.** None.
