# K170: Settings that SGLang derives split equal servers

Found by an independent test of the engine adapters. Whole servers that differed only in
`--max-total-tokens` shared nothing.

**Cause.** The scheduler derives `pp_max_micro_batch_size` from it, and that counted. So did the
variable that `--enable-torch-compile` sets.

**Fix.** Both are listed as harmless. The other names that SGLang sets at run time were read
through: they are harmless already, or may shape a page.

**Test.** In tests/engines/test_sglang_requests.py:
`test_what_sglang_derives_from_harmless_settings_is_harmless`.

**Cost.** None.
