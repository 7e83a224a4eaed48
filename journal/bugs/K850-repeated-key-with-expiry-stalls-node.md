# K850: an offload that repeats one key 4,096 times stops a node, if it has an expiry or the node a drive

State: Fixed

An independent test of the connectors found it. It took 7 to 9 s, and other replicas took the node for sick. It is what K706 left.

**Cause.** Each repeat is a write of its own, and many searches among a block's writes are quadratic.

**Fix.** A node gives one offload 64 writes of a block, and refuses the rest. That offload now takes 0.04 s.

**Test.** `tests/store/test_repeated_keys.py`. K706's test there now repeats 16 keys 32 times, and still fails without its fix.

**Cost.** A new limit: further repeats fail as `store_full`, although the block is stored. A node builds one more set for each batch.
