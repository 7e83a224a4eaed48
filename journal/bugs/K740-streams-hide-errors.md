# K740: a streamed answer has no `kvpact_error`

State: Fixed

An independent test of the vLLM connector found it. A stream with a wrong argument got status 200 and no sign of it.

**Cause.** vLLM leaves `kv_transfer_params` out of streams and of some other answers.

**Fix.** The entrance adds it to the next event of the stream, or to the JSON answer.

**Test.** `tests/engines/test_vllm_endpoints_generation.py::test_any_answer_tells_of_a_wrong_argument`

**Cost.** One more function call for each output and each event.
