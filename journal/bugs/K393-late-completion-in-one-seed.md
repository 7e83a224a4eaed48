# K393: In rare simulated seeds, a completion takes over 2 s

**Open.** Found by the simulation: `python -m simulation --seed 91705` at 560dc57. Not traced, and no fix has been
tried.

**How it shows.** A rank waits 2.07 s for an `if_absent` offload, which is stored. Seeds 80730 and 85910 wait 2.05 s and 2.02 s.

**Test.** `tests/known_bugs/test_by_design.py`, expected to fail.
