# K62: One placed key from before a join makes newer blocks of the same call miss

**Found by** an independent test of the core.

**How it showed.** A reload of a prompt's old keys and a continuation's new ones missed blocks that hit when reloaded alone.

**Cause.** A call carried only the set of its keys' maps, and every key was judged by the oldest.

**Fix.** A call with keys of several maps carries a map for each piece, and each piece is judged by its own.

**Test.** `tests/membership/test_keys_of_several_maps.py`.

**Cost.** Eight bytes a piece in such a call's record. The limit of 256 maps in a call is gone.
