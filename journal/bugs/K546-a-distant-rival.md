# K546: An offload waits over 2 s behind a rival whose round trips are slow

**Open.** It was first taken for a part of K531, but needs no second copy.

**How it shows.** One replica's round trips take 0.3 s or more. Another offloads some of the same blocks, and its completion comes after more than 2 s.

**Cause.** Slices that have been on their way for 0.5 s count as a long transfer, for which rivals wait without the usual bound. A slow round trip looks the same as a full link.

**Tried.** A longer time before a transfer counts as long. With 1 s the case still fails. With 1.5 s it passes, but offloads behind healthy rivals on full links fail, as in K526 and K758.
Left to try: take the link's measured round trip off that time.

**Test.** `tests/known_bugs/test_slow_rivals.py`, expected to fail.
