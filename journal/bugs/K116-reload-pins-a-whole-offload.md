# K116: room for one block evicted half of a prompt that was being reloaded

**Found by.** An independent test of the store node.

**How it showed.** 64 of 128 blocks were evicted, and the one new block still failed as `store_full`.

**Cause.** An answer held the whole segment, and every part that was split from it. So evicting a tail freed nothing.

**Fix.** An answer holds only the blocks that it sends.

**Test.** `tests/store/test_room.py`.

**Cost.** One counter for each block of 32 KiB slices or more, while it is sent.
