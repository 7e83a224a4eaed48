# K720: With large pools, calls end over 2 s after an executor's fault

State: Open

Found by an independent test of the client and the executor. It took 2.5 to 3.5 s with 48 GiB mapped.

**Cause.** Calls end only once the kernel has unmapped every page of the dead executor.

**Left to try.** Not tried. The executor could unmap the slots that it is done with.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
