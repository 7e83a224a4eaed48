# K168: A model's code was in no identity

Found by an independent test of the engine adapters. After a correction to a model's `modeling_*.py`
and a restart, blocks of the old code were served.

**Cause.** Code appeared in the settings by name alone, and the fingerprint read only tensors.

**Fix.** In both adapters the fingerprint covers the source files of every layer's classes and
hooks, the releases of their packages, and the modules loaded beside remote code (`code.py`). A
helper file that a plugin imports counts only through the plugin's `__version__`.

**Test.** In tests/engines/test_vllm_identity.py:
`test_the_source_of_a_layer_counts_wherever_it_is_installed`.

**Cost.** Servers whose model runs on transformers' code share only with the same release of it.
