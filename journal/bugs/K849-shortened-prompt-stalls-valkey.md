# K849: On Valkey, reading a long prompt that has an earlier expiry stalls the server

State: Fixed

**Found by** an independent test of the core. Each read of 4,096 such blocks held the server for up to 2 s, and other replicas took it for sick.

**Cause.** The library kept one range for each shortened write, and searched all ranges near a stamp for each block.

**Fix.** It keeps sets of 32 bits, in which each stamp has only its earliest time.

**Test.** test_every_write.py.

**Cost.** None.
