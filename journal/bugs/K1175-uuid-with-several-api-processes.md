# K1175: With two API processes, a `uuid` named the earlier image

**Found by** an independent test of the engines.

**How it showed.** Red and then blue were sent under one `uuid`. Of 24 requests with that `uuid` alone, 4 to 12 were answered about red.

**Cause.** Each process kept its own table of the last media, and a client cannot choose its process.

**Fix.** With several API processes, a name without data is refused. [The design entry](../engine-rules.md) has the options and the costs.

**Test.** `test_with_several_api_processes_a_name_alone_is_refused` in `tests/engines/test_vllm_media.py`.
