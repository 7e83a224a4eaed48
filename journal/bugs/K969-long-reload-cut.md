# K969: a long reload is cut at 10 s

State: Fixed

In an independent test a prompt took 26 to 29 s to compute and 14 s to reload. The reload was cut at 10 s, and the request took 20 to 22 s. With sliding windows all that had come was thrown away, and it took 43 s.

**Cause.** One constant was both the guess for an unknown speed and a cap on a known one, in both engines.

**Fix.** The cap ends once the speed is known. In vLLM that takes a step of 256 tokens. A trial had lifted it after any step, but a decoding step takes nearly as long as a prefill's, so a server that had only decoded would wait many times too long for a crawling store. In SGLang the speed is a setting.

That alone did not end the independent test's case: 132 to 144 of 187 blocks came. Its first 512 tokens took 0.84 s and later ones up to 4 s, since attention grows with the prompt. The best speed gave a deadline of 9.8 s for 27 s of computing. So vLLM's connector now keeps a speed for each power of two of a prefill's depth. A depth that the server has never computed counts with the speed of the one before.

A reload with sliding windows that is slower than computing is still cut, and then computed whole. Going on from its middle needs the windows' blocks at that point, which are not asked for. That belongs with [K973](K973-window-blocks-fill-the-store.md).

**Test.** `tests/engines/test_vllm_waits.py`: `test_a_long_reload_has_as_long_as_a_prefill_has_shown_it_to_need` and the two after it, and `test_sglang_terms.py`: `test_a_long_reload_has_as_long_as_its_computing_would_take`.
