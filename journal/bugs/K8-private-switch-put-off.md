# K8: ranks with different weights share a private name

**Found by** the project's own simulation, and shown on real ranks by an independent test. Rank 0 has switched
twice and rank 1 once. A name forms, and a block with slices of both weights is stored and hit. So it does if rank 0
has switched once, and no call has been made since the ranks opened.

**Cause.** A name needed only a fresh token from every rank.

**An attempt that was undone.** A name needed all ranks to have switched equally often. But one odd switch left the
counts apart for good. At every later update the first rank's switch then evened them out, so that a name formed just
while the weights differed.

**Why counting alone cannot do.** Take two runs in which rank 0 switches twice and rank 1 once. In one, rank 0 repeated
a switch, and in the other it is an update ahead. Rank 1's next switch makes the weights differ in the first run, and
equal in the second. So a rule must refuse work in both. The journal had added "and for good", and gave up. That part
was wrong: it need refuse only until the caller says which run it is.

**Fix.** Ranks count again, and there are two new rules.

- A rank that gets a call while all have switched, and it is behind, goes *astray*. That is just where the old rule
  would have stored a block. No name forms from then on, even if the counts become level.
- `switch_generation(None, same_weights=True)` is the caller's word that all ranks hold the same weights. It is not
  counted, makes the rank level, and ends its being astray. So does a given name.

An independent test then showed that a restarted rank was still not compared after its peers had given that word. A name
for which a rank has vouched now counts as used at the next update.

**Test.** `tests/client/test_private_switches.py`, with the case that undid the first attempt.
`tests/simulated/test_private_updates.py` has ranks take updates at any pace: 23 of its 24 seeds mixed weights before.

**Cost.** A caller that repeats a switch, or lets updates overlap while it makes calls, has no cache until it gives its
word. The old rule got over that at a later update. Of 400 simulated runs with a private replica, whose updates can be
milliseconds apart, 32 needed it. So has one whose replica makes no call under one name, and then makes one in the middle of the
next update: that looks just like a repeated switch, and the old rule stored a mixed block there. The tokens between ranks have more fields.

**What is left.** Two things that only the caller knows.

- After a rank restarts, its peers switch once to bring it in, as the contract says. An update that reaches them first
  makes the same calls. Then the restarted rank has other weights, and a name forms. It is compared again from the first
  call under that name. To refuse here would end the contract's way back from a restart. The test is expected to fail.
- The count is wrong if a plain switch stands for no update and no call comes while the ranks are uneven, or if a rank
  goes on to the next update after a switch that timed out. Both are against the manual.
