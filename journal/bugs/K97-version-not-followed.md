# K97: A new weight version was not followed

Found by an independent test of the SGLang backend. SGLang reported ckpt-2, and kvpact stayed in
ckpt-1.

**Cause.** The name was taken from updates that replied with success. SGLang also takes it when the
flush is refused, and from `/update_weight_version`.

**Fix.** The hook watches the one place where SGLang changes its version.

**Test.** In tests/engines/test_sglang_requests.py:
`test_the_generation_follows_the_weight_version`.

**Cost.** None.
