# K742: Damaged blocks on a drive raised no alert

State: Fixed

**Found by** an independent test of the operator's tools. 40 blocks missed, and no series that an alert reads moved.

**Cause.** No rule read the nodes' counts of damage.

**Fix.** The alerts `DriveErrors` and `ChangedFrames` read all three.

**Test.** `deploy/alerts.test.yml`.

**Cost.** None.
