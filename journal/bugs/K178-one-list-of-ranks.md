# K178: two replicas with one `ranks` list stored slices of both as one block

**Found by** an independent test of the core. Replica B had A's list, and listened elsewhere. Both offloaded the same
keys under the same ids, and half of a third replica's hits had A's slice 0 and B's slice 1.

**Cause.** A caller with an equal list was taken at its word.

**First attempt.** The fix of K104 turned a newcomer away only while another process was linked, or answered at the
address, and else preferred the later opening. B still got in if it came first, or if A was silent for a second.

**Fix.** Every caller is admitted only once it has been found at its rank's address. What was found is remembered, so
a broken link or a restarted executor needs no second look. A new executor looks at all addresses as it starts.

**Test.** `tests/faults/test_replaced_ranks.py`.

**Cost.** Every rank must be able to dial every other; before, the highest rank's address could lead anywhere. A
replacement works only once the address leads to it. A restarted rank's first call is refused, which delays its
return by up to 0.15 s and a handshake.
