# K13, K59: a node behind a name or a proxy forgot its plain keys after 3 s away

**Found by.** An independent test of the core. K59 is the same at the upgrade from 0.2.

**How it showed.** After a pause of 4 s, none of 16 keys hit.

**Cause.** Its term of 3.5 s had run out, and another node might have begun one.

**Fix.** The term is now 6.5 s, the longest that promise 6 allows. An executor may need 1.4 s to reach a node that has
come up, and the node then waits out a term, a gap of 0.8 s and 5% for clock rates. An executor that has reached
a node before is no longer turned away during that wait, since the node's ramp of 3 s then came after it.

**What failed.** With a term of 7 s, and that turning away, `test_a_handshake_that_hangs_does_not_delay_recovery`
took over 10 s. Both were changed.

**Test.** `tests/membership/test_simulated_moves.py` pauses and cuts a node for 6 s; all seeds failed before.
`tests/faults/test_address_moves.py` pauses a real one for 5 s. The first script passes.

**Cost.** Plain keys behind a name or a proxy begin 7.8 s after the first call, where it was 3.9 s.

**What is left.** An absence of 6 to 10 s loses them, against promise 2. Take two runs in which A is cut off for 9.9 s.
In the first nothing else happens. In the second the address goes to a fresh B at once, a fresh replica stores a key
there within the 10 s of promise 6, both end, and the address returns. A and its readers see the same. The first run needs a
hit, and the second a miss. Only a B that waits for over 10 s keeps the second from happening.

| Other designs | Why not |
|---|---|
| A term of 11 s | Loses nothing, but plain offloads resume after 13.5 s at every empty start and after every long fault. The brief promises 10 s |
| The other nodes of the list record who has the address | A list of one has none. And all addresses can move together, as in a failover to another site, so B's neighbours need not be A's |
| The executors record it | A fresh replica that met only B can end before A returns |
| The list's entry pins the node's id | Sound, but it is a new option, and replacing a node would change the list, which empties the whole store. `--fixed-address` already says as much |

K59 stays for the same reason: a directory of 0.2 does not say when its node last ran ([K165](K165-stand-in-during-the-upgrade.md)).
