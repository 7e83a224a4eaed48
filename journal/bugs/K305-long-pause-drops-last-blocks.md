# K305: A pause that waited for running requests dropped their last blocks

**Found by** an independent test of the engine adapters.

**How it showed.** Requests that ended over 2 s into `/pause?mode=wait` lost 12 blocks, with an idle store.

**Cause.** The 2 s of [K196](K196-pause-waits-for-offloads.md) counted from the start of the pause.

**Fix.** They count from the last step that computed anything.

**Test.** `test_a_pause_that_waits_for_a_long_request_still_offloads_its_last_blocks` in
`tests/engines/test_vllm_waits.py`.

**Cost.** Such a pause can take 2 s longer.
