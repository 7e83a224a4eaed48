# Overwriting expired bytes

**The problem.** [K962](bugs/K962-expired-bytes-stay.md): an expired block was never served, but its bytes stayed until their room was reused. Blocks reveal prompts. They should go within an hour, and a busy drive should pay nothing for that.

**Where such bytes lie.** Not only under expired entries. They are also in memory that an evicted block has left, in blocks that a kill kept from their commit, and at the end of a region whose later blocks had other sizes. The wipes of an erasure already deal with all that: they zero whatever belongs to no block that stays. So the question was only when to run them, and where.

| Option | Why not |
|---|---|
| Zero each block as it expires | It misses the places above, and a drive that comes round a minute later writes everything twice |
| Wipe each whole drive every 20 minutes | Each pass reads every summary and all unused room. On a drive of 12 TB the ends of regions alone are up to 190 GB (computed: 12,000 regions, 16 MB each) |
| Pass over the regions that are younger than a limit | On a drive that comes round sooner, no region is ever old, and bytes that no later block covers stay for good |
| Punch holes, or zero ranges in the file system | The file shows zeros, but the device keeps the bytes. An erasure promises more |
| Encrypt each hour's expiring blocks under a key, and forget the key | No further writes on any drive. But it costs CPU on every write and read, and a format that release 0.11 could not go back to. Not tried |

**The design.** Each cell of a drive has the first expiry of any bytes that may lie in it, and keeps that when the ring reuses it. Memory has one such time. After 45 minutes a wipe zeroes those cells' gaps and the entries that ended over 30 minutes ago, and notes the expiries of what stays. A wipe reads before it writes. Nothing is saved: a start counts all that it finds as having ended then.

**What failed.** A drive that came round every 10 minutes still wrote, for the unused rest of its newest region: 72 KB in two hours, on a simulated drive of 512 KiB. A wipe now leaves a region that has been begun since the last one for a minute later. A simulated drive that comes round every four minutes then writes nothing in two hours.

**The costs.** A drive that is within a budget of three writes a day comes round in eight hours. If all its blocks expire sooner, it writes their room twice. Only the last option above avoids that. And every restart costs one pass over unused room, also in a store with no expiries, since nothing says what an earlier process held. Neither cost was measured on a real drive.
