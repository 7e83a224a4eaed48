# K180: the swap of libraries asked only the latest old one

**Found by** an independent test of the fix for [K111](K111-two-libraries-two-eras.md).

**How it showed.** Replicas of 0.2 and 0.3 shared a server, and 0.2 had it emptied after an address's return. After
the upgrade the replaced write was served again.

**Cause.** The swap took 0.3's labels alone. It also dropped what the old library had witnessed of other members.

**Fix.** The transaction reads 0.2's labels too, tells it to end any era that is older than the transaction, and
reads them again. If they have changed, it was in use, and only labels on which both agree are kept. The swap also asks
the old libraries about each member's present process, and tells the new one their answers.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** With two old libraries the swap reads three sets of labels. If 0.2's has been used since the server started, and the two
disagree for a harmless reason, the slot starts empty. A member that is silent during the swap may be emptied when it
returns, since the old library cannot say which process it saw.
