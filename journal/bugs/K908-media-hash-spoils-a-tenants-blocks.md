# K908: a wrong `mm_hashes` with no tenant spoils a tenant's blocks

State: Fixed

An independent test of the connectors found it. A red image was sent under a blue one's hash, and a tenant was then answered about red.

**Cause.** K843's fix left hashes alone if the request had no tenant, or any `ec_transfer_params`.

**Fix.** They are always replaced, unless the server has an encoder connector too. Its media never use the store.

**Test.** `tests/engines/test_vllm_terms.py::test_a_clients_own_hash_of_its_media_names_the_same_only_for_the_same_tenant`

**Cost.** Rendered features share no blocks with the same media sent to another endpoint. So a hash without data fails unless features have brought that data, now with no tenant too.
