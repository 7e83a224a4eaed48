# K657: `retire` passes over a drive that cannot be opened
State: Fixed

Found by an independent test of the disk tier. It exited with 0, and after a reboot the retired blocks hit.

**Cause.** A node answers without such a drive, so that replicas are not held up.

**Fix.** On a fixed list the commands also ask for each node's drives, and count no node with a sick one.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** More exits with 1.
