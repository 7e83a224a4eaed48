# K721: After an executor dies, a late rank waits for all of `peer_timeout_s`

State: Open

Found by an independent test of the client and the executor. Its call ended 15 s after the fault.

**Cause.** The successor does not know the ids and names of the calls that its predecessor had taken.

**Left to try.** Not tried. Save each rank's last ids, and a name when it is taken.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
