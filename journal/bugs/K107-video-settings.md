# K107: A model's video settings were in no identity

Found by an independent test of the vLLM connector. After an edit of
`video_preprocessor_config.json` and a restart, blocks of the old resolution were served.

**Cause.** vLLM's configuration holds only the image processor's settings, and its media hash covers
only the bytes.

**Fix.** The identity has a digest of each processor file and the transformers release, for
multimodal models. A model folder's own code, and the release under vLLM's transformers backend,
count too. K168 covers the rest of a model's code.

**Test.** In tests/engines/test_vllm_provenance.py:
`test_the_settings_of_a_models_processors_count`, `test_a_models_own_code_counts`.

**Cost.** Multimodal servers share only with the same transformers release. The identity has a new
edition, so what earlier releases stored is not served, and caches start empty once.
