# K171: behind a tunnel from localhost, an address that returned served replaced writes

**Found by.** An independent test of the operator's tools.

**How it showed.** The list had a loopback address, which a tunnel carried to the same port on the node's
machine. It led to A, to B, and to A again, and 200 of 200 keys hit with the replaced write.

**Cause.** A node took any loopback address with its own port for one that cannot leave the machine, wherever
the caller was.

**Fix.** An executor's greeting names its boot and network namespace. A loopback address from any other is one
that the node cannot check, so it serves no plain keys there, and logs why.

**Test.** `tests/faults/test_terms.py`. The first script now ends in its set-up, as its control does: no plain
key is stored.

**Cost.** Plain keys through such a tunnel, or through a container's port that is published on localhost, need
`--fixed-address`. They already did if the two ports differed.

**An independent test of the fix** got past it with another name for loopback. The node now goes by the
address that the caller's socket really reached.
