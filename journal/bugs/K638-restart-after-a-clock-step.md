# K638: after a corrected date, a restart revives expired blocks
State: Fixed

**How it ended.** [Only a timer deletes, and a date only hides](../timer-and-store-date.md). The node no longer guesses how long a reboot took. The store date hides what ended meanwhile, whichever executor calls. The tests are in `tests/simulated/test_dates.py` and `tests/retention/test_stepped_dates.py`.
If most machines' dates are behind, and by less than the reboot took, a block is still served late by that much. The argument below covers that.

The rest of this page is about release 0.11.

Found by an independent test of scenarios from public reports. A node started 8 hours ahead, and NTP set the date. After a restart all its expired blocks hit. So did those of a node that restarted with its date behind (X1).

**Cause.** Times are saved on the node's own clock, and the next process read them by the date.

**Fix.** A node notes its clock with the uptime and the date, every minute and when it stops. Within a boot its next process goes on by the uptime, whatever the date is.
After a reboot with a date before the note, it drops every block that has an expiry, and goes on from the note. From a reboot on, the clock follows each forward step of the date.

A date that is behind but later than the note looks like a shorter reboot. But an executor that heard the node before has timed the absence on its steady clock.
Its greeting now names that node's id and the time that its clock has passed. After a reboot, and for 15 minutes from the start of each process, the node moves its clock up to that before it serves the link. An executor's date can only lower that time.
That first had five flaws: [K934](K934-timed-reboot-counts-twice.md), [K935](K935-evicted-node-is-not-told-its-time.md), [K936](K936-restart-ends-the-timing-of-a-reboot.md), [K939](K939-slew-lengthens-a-reboot.md) and [K941](K941-slew-counts-a-timed-reboot-again.md).

**Remains.** Blocks last longer by what the date is behind until it is set, or until such an executor calls. None does if all have restarted too, and one whose own date is behind the node's clock tells that much less.
An executor allows for its own clock's pace with 0.01% of the time since it last heard the node's, which is 9 s a day. On a fixed list it hears it every 8 s, and in etcd only when a link opens.

Argument: In one run the machine is down for an hour and its date is 59 minutes behind. In the other it is down for a minute and its date is right. If no earlier executor calls, the node's files, uptime, date and callers are the same,
and its blocks must miss in the first and hit in the second. Missing in both would drop every expiring block at every reboot. Asking others would let another machine's date end a block.
This does not excuse the allowance of an old link in etcd.

**Test.** tests/retention/test_stepped_dates.py and tests/simulated/test_bills.py, whose tests of a timed reboot were seen to fail without the fix, and the simulation's scenario `absences`. What remains is in tests/known_bugs/test_expiries.py, expected to fail.

**Cost.** A restart does not set a clock that is ahead right, so K545 lasts until the node is emptied. Blocks that were stored between a reboot and a forward step end early. One small synced write a minute.
A greeting has two more fields, which 0.10 passes over.
