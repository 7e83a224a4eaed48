# K811: An earlier expiry misses a drive that cannot be opened

State: Open

Found by an independent test of the fix of K627. The node confirmed the time, and served the chat once the drive answered. This is the
caveat X3.

**Cause.** A node searches only the drives whose indexes it has read.

**Left to try.** Not tried. The node could keep such debts in a file of its own, until each drive has paid them.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
