# K1302: `erase` succeeds, and says nothing of a drive that was left out

State: Fixed

**Found by** an independent test. A node was restarted with one of its two drives, and 112 of the erased tenant's blocks stayed whole on the other.

**Cause.** A node reported on the drives in its flags, and knew no others.

**Fix.** Each drive gets a random id in its folder, and the node notes all that it has had. `kvpact erase` names one that is missing, and exits with 1 until it is back or `--drives-gone` is given. An empty folder in its place replaces it, as the manual has always said.
Paths alone would not do: a container that loses its first drive sees the second at the first one's path. `--gone` was not reused, since an operator who gives up on a node would give up on all drives unawares.

**Test.** [test_known_drives.py](../../tests/disk/test_known_drives.py). The run that found it now passes.

**Limits.** A drive that was left out before this release first ran with it is unknown. Expired bytes on a drive that is left out stay until it returns.
