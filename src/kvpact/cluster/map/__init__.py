"""Which node owns each range, and when that changes. Pure: no I/O and no clock."""
