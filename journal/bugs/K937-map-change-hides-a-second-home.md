# K937: a match during which the map changes misses a stored chat

State: Fixed

An independent check of clients' records found it. In etcd with racks, chats lay at their second homes. During plain joins and drains, 4 of 32,629 matches stopped after 16 or 32 of 40 blocks. The next match hit all.

**Cause.** A walk took its usual homes from the map at its start, and its deep ones from the latest. Each map's deep homes leave out its usual ones, so a home that was deep and had become usual was not asked at all.
Nor did the walk ask a home that only the new map has, where a replica that had that map first may have stored the chat.

**Fix.** A walk takes both sorts from the map at its start. If another has come since, it also asks all of that one's homes for its first missing block.

**Test.** tests/client/test_racks.py, for chats that were stored before the change and after it.

**Cost.** A walk that overlaps a change of the map may take one more round.
