# K835: on Valkey, an expiry passes over a paused server

State: Open

An independent review of the adapters' fixes found it. With one server paused, some prompts were reloaded 15 s after their `kvpact_expire_s`.

**Cause.** The match gave keys on another server, and their misses passed for confirmations. kvpact's nodes keep a debt for one that is away, and Valkey keeps none.

**Tried.** On Valkey, a match that says that it could not reach a block now confirms nothing from there on. On a real cluster 4 of 16 prompts still outlived their time, probably because a match that passes over a silent server reports a plain miss. Left to try: have the executor fail a lookup with an `expire_s` while any Valkey server is away.

**Test.** `tests/engines/test_vllm_amendments.py::test_on_valkey_an_expiry_is_repeated_for_blocks_that_were_out_of_reach` covers only what was tried. `tests/known_bugs/test_valkey.py` shows the cause through the Python API, and is expected to fail.

**Cost.** On Valkey, a newer write of such a block gets the time too.
