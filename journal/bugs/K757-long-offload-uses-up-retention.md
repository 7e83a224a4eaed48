# K757: A long offload reports `retained` for a time that is over

State: Fixed

Found by an independent test at the brief's sizes. Its first blocks were evicted 0.5 s after the result.

**Cause.** Each write's time began when its slices had come.

**Fix.** The verdict renews each write that has lost over 0.3 s of its time, or half of it.

**Test.** `tests/simulated/test_long_calls.py`.

**Cost.** A long offload's terms are saved twice.
