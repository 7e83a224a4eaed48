# K899: on a full ZFS or btrfs, a restart loses blocks that were confirmed

State: Open

A review of the manual found it (X46), and an independent review rejected the view that it breaks no promise. Nobody has run it.

**Cause.** Such a file system needs new space for each write, even into a file whose space was reserved. The node then logs an error and goes on in memory, where it still answers `stored` and `retained`.

**Fix.** None has been tried. The node could refuse offloads from then on.

**Test.** None.
