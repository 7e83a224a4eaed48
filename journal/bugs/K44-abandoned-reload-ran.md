# K44: A reload abandoned in the step that ordered it still ran

Found by an independent test of the vLLM connector. With a trainer loading weights inside the
worker, 8 of 1,455 answers were wrong.

**Cause.** The worker stopped a plan's abandoned reloads before it added the new ones. So one that
was both went on, into blocks that vLLM had reused.

**Fix.** Every worker declines such a reload.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_a_reload_that_is_abandoned_in_the_step_that_orders_it_never_runs`.

**Cost.** None. The identity has a new edition, so what earlier releases stored is not served, and
caches start empty once.
