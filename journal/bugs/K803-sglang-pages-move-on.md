# K803: SGLang's cache carries pages into the next generation

State: Open

An independent review of the adapters' fixes found it. With `write_back`, pages of a retired generation were stored under the next one.

**Cause.** A new weight version leaves SGLang's cache as it is, and a backup takes the generation of its moment.

**Fix.** In part. After a new version no eviction stores a page. But a page that was never backed up is still stored if a new request hits it, and the weights are the same. Left to try: note each node's generation, through its splits, or turn the backend off until a flush.

**Test.** `tests/engines/test_sglang_terms.py::test_a_request_stores_no_page_of_an_earlier_generation`

**Cost.** After a new version, `write_back` copies as much as `write_through`.
