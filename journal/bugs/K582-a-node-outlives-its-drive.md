# K581 and K582: Two copies in a handover, and on a failed drive

**Found by** the independent check. **Tests:** `tests/membership/test_copies_on_the_move.py`.

**K581.** In every drain or join, about one in a thousand offloads with `copies=2` of stored blocks failed as `no_second_copy`. The old holder said `hit`, handed the block over, and was then asked twice to copy it.
The order now follows the block along its route.

**K582.** A node stayed up after its drive had failed. Its blocks with two copies missed, nobody copied them again, and `short_blocks` was 0. Only a restart made a node refill.
A node now says that it is refilling as soon as a drive cannot be read, so readers ask the seconds. After 10 s the drive counts as lost. Partners hear of that in the questions that they
ask each other anyway, and offer all their blocks again, as after a restart. To do that at once would fill the node's memory at every short hang.

A single damaged block on a drive that otherwise works was [K551](K551-one-copy-is-damaged.md).
