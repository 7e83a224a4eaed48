# K971: ordering a long reload holds vLLM's scheduler

State: Open

An independent test measured 8 to 9 ms of the scheduler's thread at 131,072 tokens, 19 to 22 ms with sliding windows, and 115 to 140 ms at a million. The target is 1 ms. Every running request waits meanwhile.

**Cause.** `ChainLayout.pages` walks each position of the chain in Python, also those that no window reaches.

**No fix was tried.** A quicker walk would still grow with the prompt. To bound it, a reload must be ordered over several steps, or the workers must be sent vLLM's tables of blocks as they are.

**Test.** `tests/engines/test_vllm_known_bugs.py`: `test_the_schedulers_work_to_order_a_reload_does_not_grow_with_its_length` counts calls, and is expected to fail.
