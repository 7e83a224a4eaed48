# K640: write_back stores an erased tenant's pages

State: Fixed

An independent test of the SGLang backend found it. Other traffic pushed the pages off the device after the erasure, and they entered the store.

**Cause.** A backup takes its era, and the start of its expiry, from when SGLang makes it.

**Fix.** Pages with a tenant or an expiry are backed up when a request puts them in the tree, and never at an eviction.

**Test.** `tests/engines/test_sglang_terms.py::test_write_back_stores_nothing_of_a_tenant_after_its_erasure`

**Cost.** For such pages `write_back` copies as much as `write_through`.
