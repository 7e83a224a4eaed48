# K689: A drive kept a block with two copies as single

State: Fixed

**Found by** an independent check of clients' records. After two racks were lost in turn, 40 of 480 blocks were gone.

**Cause.** A pair reached only the entries that were listed, and not those being written.

**Fix.** `Bay.pair_up` also reaches writes that are under way, carried ones too, and drives that cannot be read.

**Test.** `tests/disk/test_promises.py`.

**Cost.** None.
