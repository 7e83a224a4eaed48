# K381: After going back to 0.5, the next upgrade empties nodes again

**Open.** Found by an independent test of the operator's tools. No fix has been tried.

**How it shows.** A store began under 0.6 and went back to 0.5, which stored 1,000 blocks. After the next upgrade
none was found, in 3 of 3 runs.

**Cause.** Release 0.5 has other names for such a node's blocks, so its writes replace none of the earlier ones. The
node starts empty, since it could otherwise serve a replaced write. Keeping only 0.5's blocks would need the node to
tell the two kinds apart.

**Test.** `tests/membership/test_open_bugs.py`, expected to fail.
