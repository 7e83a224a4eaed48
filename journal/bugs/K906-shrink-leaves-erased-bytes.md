# K906: after a smaller `--capacity`, an erasure leaves bytes in kvpact.blocks

State: Fixed

Found by an independent test of the core. 448 bytes stayed, with a capacity that is no multiple of 512.

**Cause.** The file kept a part of a grain, which lies outside the arena that a wipe covers.

**Fix.** A change of capacity zeroes that part.

**Test.** tests/store/test_resizing.py.

**Cost.** One sync of the file at such a start.
