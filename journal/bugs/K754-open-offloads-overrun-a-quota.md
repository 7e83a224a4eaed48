# K754: the open offloads of a tenant with a quota evict other tenants' blocks
State: Fixed

Found by an independent test at the brief's sizes. A tenant with a quota of 300 MB offloaded 24 chats at once into a store of 2 GB that was 58% full. The others lost half of their blocks.

**Cause.** Each offload was compared with the quota by itself. Room for staged writes came from anyone's oldest blocks, and the tenant's own went only after the verdicts.

**Fix.** A node counts the writes of all a tenant's open offloads against its part of the quota. Whenever room is needed, a tenant that those take over its part gives first.
A write with two copies counts twice where it is first written, so that no second copy is refused after its first was taken. An offload that has been silent for 3 s keeps no other out.

**Test.** tests/tenants/test_open_offloads.py.

**Cost.** What a tenant has open beyond its quota fails as `store_full`, unless its other offloads take under a sixteenth of the free room. It used to be stored, and evicted at once.
