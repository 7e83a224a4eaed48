# K121: one lost DNS query made a node forget its plain keys

**Found by.** An independent test of the store node.

**How it showed.** A node that is listed by name had lost all its blocks 9 s after one query was dropped.

**Cause.** All later dials shared the look-up that hung. The resolver repeats a query after 5 s, and a term
lasts 3.5 s.

**Fix.** A dial that finds the latest look-up over 1 s old starts another, up to four for a name. The first
answer serves all who wait, and later ones are ignored. Reusing an earlier answer was rejected, since that
would hide a move of the name.

**Test.** `tests/faults/test_terms.py`.

**Cost.** Up to four threads for a name that hangs, where there was one.
