# K40: late bytes on an old link brought a replaced write back

**Found by.** An independent test of the store node.

**How it showed.** A proxy reset a rank's side of two links, one with a write's slices and one with its
verdict. The rank repeated both, and a second write was stored. When the proxy then delivered what it held,
reloads gave the first write. With only the slices late, the second write was lost.

**Cause.** A node obeyed every open link, and keeps no note of an offload that was stored, so it took the late
slices for a new write.

**Fix.** An executor's greeting has a serial: a name for its rank and the dialled address, and a number that
rises with each new client, across restarts of the executor too. A node closes that caller's links with lower
numbers before it reads the new one. It needs no memory of closed links, since a link carries requests only
after the node has admitted it. Tombstones for stored offloads were not used: 65,536 of them may last under a
minute.

**Test.** `tests/simulated/test_old_links.py`, with a new kind of fault that the random runs draw too, and
`tests/store/test_old_links.py`, where all five cases fail without the fix. The first script now fails in
its own proxy, which writes to a link that the node has closed. With that error ignored it passes, with two
late links and with one.

**Cost.** The wire protocol is version 5, so nodes and replicas upgrade together. One hash for each new link;
nothing for each request.
