# K654: a failed offload's bytes arrive after the erasure, and stay
State: Fixed

Found by an independent test of tenants. Packets were lost for half a second around the command, and 8 KiB then lay in kvpact.blocks.

**Cause.** A write gets its era when it arrives, and aborted writes were not wiped.

**Fix.** For 10 minutes after an erasure, each aborted write of that tenant has the node wipe its memory again. The bytes are thus there from their arrival until that wipe.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** More wipes in those minutes.
