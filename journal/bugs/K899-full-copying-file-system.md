# K899: on a full ZFS or btrfs, a restart loses blocks that were confirmed

State: Fixed

A review of the manual found it (X46), and an independent review rejected the view that it breaks no promise.

**Cause.** Such a file system needs new space for each write, even into a file whose space was reserved. The node then went on in memory, where it still answered `stored` and `retained`.

**Fix.** From the instant of that fault it confirms no write, retention, copy or pending verdict, also in the request that met the fault. It still serves its blocks.
A drive needed no change, since its writes return errors.

**Test.** tests/store/test_full_file_system.py, where holes in a full tmpfs stand for shared pages. It has not run on ZFS or btrfs.

**Cost.** Offloads to that node fail as `store_full` until it is restarted, even once there is room again, and drains wait for it.
