# K739: A wait ends 0.95 s after its chain is stored

State: Open

Found by an independent test of the client and the executor. The writer's run began at a new fork point.

**Cause.** A wait looks only where its last walk expected the next block.

**Left to try.** Not tried. A look could also ask the holders of the hits for their fork points.

**Test.** Its script in `tests/known_bugs/scripts`, expected to fail.
