# K975: on a busy vLLM a miss costs a step, and a hit three, which the deadline ignores

State: Open

An independent study simulated a GPU with steps of 118 ms. A new prompt's first token took 471 ms, against 335 without the connector. A hit of 1,024 tokens took 694 ms, against 413 to compute them.

**Cause.** The match begins when the scheduler takes the request in, just before it plans a step, so its answer misses that step. A reload travels with the next plan, and its end with a later report. The deadline counts only the workers' time.

**No fix was tried.** The match could begin in the API server, and a hit could be fetched into the pool before vLLM has given it blocks.

**Test.** `tests/engines/test_vllm_known_bugs.py`: `test_a_miss_costs_no_step` and `test_a_hit_costs_one_step_at_most` are expected to fail.
