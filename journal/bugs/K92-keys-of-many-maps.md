# K92: A labelled call with keys of 28 maps raises `OverflowError`

**Found by** an independent test of the core.

**Cause.** The keys' maps are a part of the call's name, whose length was packed into one byte.

**Fix.** It has four.

**Test.** `tests/membership/test_keys_of_several_maps.py`.

**Cost.** None.
