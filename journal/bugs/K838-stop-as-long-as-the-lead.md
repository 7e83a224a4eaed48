# K838: A node that was stopped for as long as its clock was ahead revived expired blocks

State: Fixed

**Found by** an independent test of the fixes. It served 8 of 8.

**Cause.** K820's first fix took that for a date that is ahead again at a boot.

**Fix.** That is assumed only after a reboot.

**Test.** See [K820](K820-second-boot-doubles-a-wrong-date.md).

**Cost.** None.
