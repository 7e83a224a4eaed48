# K1375: A held output's log-probabilities are overwritten, and the server stops

**Found by** an independent test of the fix for [K1179](K1179-outlasting-goes-untold.md). No release had it.

**How it showed.** vLLM 0.31 ran 117 requests, one of which asked for 2,500 log-probabilities. The node paused while another, with an expiry, was decoding. The API server then failed to decode a token id of that request's last output, and the whole server stopped.

**Cause.** Workers send their results through a ring of ten messages, and an array of 1 MiB or more stays a view of that memory. vLLM passes an output on at once, but `answers.py` held it for many steps. vLLM 0.36 copies such arrays itself.

**Fix.** An output's arrays are copied when it is held. That copies only its own rows.

**Test.** `test_a_held_output_keeps_its_log_probabilities_when_their_memory_is_reused` in `tests/engines/test_vllm_expiry.py`.
