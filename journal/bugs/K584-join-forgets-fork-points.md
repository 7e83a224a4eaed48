# K584: A join forgets fork points, and matches stop short

State: Open

Found by an independent check of clients' records under faults. After a shared prompt had expired and nodes had joined, 14 of 80 matches
found 16 of 57 blocks.

**Cause.** Marks are neither saved nor handed over.

**Left to try.** Not tried. Keep the mark with the run's first block, and have that node renew it.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
