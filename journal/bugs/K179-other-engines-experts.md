# K179: An update of another engine's experts went unseen

Found by an independent test of the engine adapters. With experts divided among data-parallel
engines, one that had not been updated stored what the other's new experts computed, under the old
fingerprint.

**Cause.** The joint fingerprint from the launch held until this engine itself saw an update.

**Fix.** A worker raises a counter in torch's own store before it writes weights, or runs any other
call. Workers read it before each step, and again before an offload leaves. A change counts as an
update of their own, and the offload is declined. Tensors written with no call at all still need a
reset on every engine.

**Test.** In tests/engines/test_vllm_identity.py:
`test_what_another_engines_new_experts_compute_is_not_stored`,
`test_any_call_on_the_workers_is_announced_to_the_engines_that_share_their_experts`.

**Cost.** With divided experts only: one round trip to torch's store for each step and each offload.
