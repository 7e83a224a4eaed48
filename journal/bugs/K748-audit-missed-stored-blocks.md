# K748: Two runs of the audit missed stored blocks

State: Open

Found by [the independent check](../independent-check.md). Seed 201 lost a block with two copies for up to 14 s, and seed 202 three blocks
of a prefix.

**Cause.** Unknown. K690, K763 and K765 have such symptoms, but neither run has been traced.

**Repeated** once each at 15ec0198, with the same arguments. Neither symptom showed.

- Seed 202 (8,025 operations) missed no block. Eight offloads with an expiry failed while a rack was away, as K810 has it.
- Seed 201 (14,727) had 17 flags for retained blocks, and one for a failed offload, which is untraced. The 17 are of three writes that were made while a drive hung, before that machine lost power.
  The audit takes a write to be on its drive some seconds after a renewal, although that drive has hung since before it. So its rule looks too strict. It was not changed.

**Repeated again** once each at 204dc737, after the rules of 0.12, on four cores of a busy machine. Neither symptom showed, and no rule for a loss fired.

- Seed 201 (11,830 operations) judged 1,314 reads and 276 matches for a loss. It lost two racks in turn, but its time ended before the step that hangs a drive. 249 flags for failed or late work fell where the cores were full, and prove nothing.
- Seed 202 (9,024) judged 1,911 and 499, went through all its steps, and had no flag.

So each seed has shown its symptom in one run of three.

**Test.** None, since a test that is expected to fail must show its bug, and nothing has shown this one again. Seed 201's faults were staged in the simulation of a store in etcd: eight nodes in four racks,
two racks lost 30 s apart, and all four nodes back empty, while a replica read every block over and over. None of 146,000 reads of a block missed, in two seeds.
Seed 202's blocks were written while a drive was failing and memory was full, where an eviction is allowed. That is the likely cause, but it is not proven.
