# K638: after a corrected date, a restart revives expired blocks
State: Open

Found by an independent test of scenarios from public reports. A node started 8 hours ahead, and NTP set the date. After a restart all its expired blocks hit. The other way round, live ones ended.

**Cause.** Times are saved on the node's own clock, and the next process read them by the date.

**Fix.** A node notes how far its clock is from the date, and its next process goes on from there. After a reboot it does so only if it was ahead, since the date may have been set back again. A date that continues the noted clock within 15 minutes is taken to be ahead again, since a first fix added the lead at every boot. The systemd unit waits for time-sync.target. X1 remains: a start with a date that is behind cannot be told from an earlier start.

**Test.** tests/retention/test_stepped_dates.py.

**Cost.** A restart no longer sets a wrong clock right, so K545 lasts until the node is emptied.

**Remains.** A restart after a corrected date is fixed. A node that restarts with its date behind still serves expired blocks (X1). Shown by `test_a_node_that_restarts_with_its_date_behind_serves_no_expired_block` in tests/known_bugs/test_partly_fixed.py.
