# K638: after a corrected date, a restart revives expired blocks
State: Open

Found by an independent test of scenarios from public reports. A node started 8 hours ahead, and NTP set the date. After a restart all its expired blocks hit. So did those of a node that restarted with its date behind (X1).

**Cause.** Times are saved on the node's own clock, and the next process read them by the date.

**Fix.** A node notes its clock with the uptime and the date, every minute and when it stops. Within a boot its next process goes on by the uptime, whatever the date is.
After a reboot with a date before the note, it drops every block that has an expiry, and goes on from the note. From a reboot on, the clock follows each forward step of the date.

**Remains.** After a reboot, a date that is behind but later than the note makes blocks last longer by that much, until it is set.

Argument: In one run the machine is down for an hour and its date is 59 minutes behind. In the other it is down for a minute and its date is right. The node's files, uptime and date are the same,
and its blocks must miss in the first and hit in the second. Missing in both would drop every expiring block at every reboot. Asking others would let another machine's date end a block.

**Test.** tests/retention/test_stepped_dates.py, and the simulation's scenario `absences`. What remains is in tests/known_bugs/test_expiries.py, expected to fail.

**Cost.** A restart does not set a clock that is ahead right, so K545 lasts until the node is emptied. Blocks that were stored between a reboot and a forward step end early. One small synced write a minute.
