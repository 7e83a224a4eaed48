# K13: a node behind a name or a proxy forgot its plain keys after 3 s away

**Found by.** An independent test of the core.

**How it showed.** After a pause of 4 s, none of 16 keys hit. With the term of release 0.5, 6.5 s, it took a pause of 7 s.

**Cause.** Its term had run out, and another node might have begun one. The term was as long as promise 6 allows.

**Fix.** The term is 10.8 s, so it outlasts every break that promise 2 covers. A loss ranks above a late start. The rule that
kept a term through dials that found nobody has gone. A node leaves its terms in `/dev/shm`, so that a successor at its
socket need not wait, even if it starts empty. One with `--fixed-address` ignores them.

The new test found a second cause. A term was saved up to 0.2 s after it began, so a kill in that time lost what had been stored
under it. It is now saved first.

**Test.** `tests/faults/test_address_moves.py` pauses a real node for 9.5 s, and kills one for 7 s.
`tests/membership/test_simulated_moves.py` pauses and cuts one for 9.999 s.

**Cost.** [K210](K210-late-first-term.md).
