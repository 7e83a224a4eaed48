# K388: A request hits vLLM's own blocks of the old weights, just after an update in the workers

**Found by** the project's own test `test_sharing_follows_the_weights_there_and_back`, once, on a busy machine.

**How it showed.** A trainer wrote weights straight into the workers, under asynchronous scheduling. The next
request ran on blocks of the old weights from vLLM's own cache.

**Cause.** The scheduler hears of such an update from a step's report, or from a worker that finds the update's
flag raised when a match comes. If a step lowered the flag just before the match was handled, the match said
nothing. The next step was planned before that report was in, and admitted the request.

**Fix.** A match names the last step whose report the scheduler has. A worker also tells of an update that a later
step has seen.

**Test.** `test_a_match_tells_of_an_update_whose_report_is_still_on_its_way` in `tests/engines/test_vllm_weights.py`.

**Cost.** At most the further fingerprint that a match just before that step would have caused.
