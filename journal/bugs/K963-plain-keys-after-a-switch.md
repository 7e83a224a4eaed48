# K963: after a switch, plain keys are stored under the new weights

State: Fixed

Found by reading the manual, which left it to the caller to pass `generation=`. Bytes that were computed before a switch and offloaded after it were then served as those of the new weights.

**Cause.** Placed and exact keys carry their generation. A plain key is only the caller's bytes.

**Fix.** Once an executor has switched, an offload that has any plain key and no `generation=` raises `ValueError`, and uses up neither its id nor its slots. Before the first switch there is only one answer, so programs that never switch need no change. The vLLM connector now names the generation of its spare keys.

**Test.** `tests/client/test_generations.py`: `test_after_a_switch_an_offload_of_plain_keys_must_name_its_generation`.
