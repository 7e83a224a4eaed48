# K45: Experts on disk were not hashed

Found by an independent test of the SGLang backend. Two checkpoints that differed only in such
experts were served each other's pages.

**Cause.** The guard for weights out of reach took the resident slots for the layer's size.

**Fix.** A model with experts in SGLang's disk tier, or loaded as `expert_pack`, has a random
fingerprint, and the log says why. Hashing them would read all experts from disk at each flush,
beside SGLang's own reader.

**Test.** In tests/engines/test_sglang_requests.py: `test_experts_on_disk_share_nothing`.

**Cost.** Such a server shares no pages. The identity has a new edition, so what earlier releases
stored is not served, and caches start empty once.
