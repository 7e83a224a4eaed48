# K904: a media `uuid` that is used twice names the earlier media on every server

State: Fixed

A review of the manual found it, as caveat X30.

**Cause.** vLLM's block hashes go by the `uuid` alone, and the store outlasts vLLM's caches.

**Fix.** A `uuid` is replaced by a digest that covers its media's content. One without data stands for the last that came with it. The `mm_hashes` of rendered features stay trusted within a tenant: a decode server may get them without any data, so a right hash and a wrong one look the same there. Those that do come with data could be checked, and are not.

With several API processes, each knows only the last media that came to it, as vLLM's own caches do. An independent test got answers about the earlier image that way. By the code, their blocks are stored under that image's name.

**Test.** `tests/engines/test_vllm_terms.py::test_a_media_uuid_that_is_used_again_does_not_name_the_earlier_media`

**Cost.** Media with a `uuid` are hashed, as all others are. Not timed.
