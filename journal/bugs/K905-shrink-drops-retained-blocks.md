# K905: a smaller `--capacity` drops retained blocks

State: Fixed

Found by an independent test of the core. Up to 8 of 60 retained blocks were lost, while most unretained ones were kept.

**Cause.** A block across the new end needed its whole size again, though the plan had counted it once. Whichever segment then found no room was skipped.

**Fix.** Only the grains beyond the end move, so all that was planned fits.

**Test.** tests/store/test_resizing.py.

**Cost.** None.
