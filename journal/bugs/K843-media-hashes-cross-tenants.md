# K843: two tenants' media with the same `mm_hashes` are taken for the same

State: Fixed

It was left over from K790, and found by reading vLLM. A request for `/inference/v1/generate` names its media by hashes of its own choice.

**Cause.** vLLM's caches of media and of embeddings go by those alone.

**Fix.** A tenant's hashes are replaced by digests of them and the tenant. With `ec_transfer_params` they name an encoder server's outputs, and stay.

**Test.** `tests/engines/test_vllm_terms.py::test_a_clients_own_hash_of_its_media_names_the_same_only_for_the_same_tenant`. It has not run on a server with a model for images.

**Cost.** Such blocks miss once, and such media must be sent once with their data.
