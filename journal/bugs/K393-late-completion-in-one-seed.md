# K393: In rare simulated seeds, a completion takes over 2 s

**Open.** Found by the simulation: `python -m simulation --seed 91705` at 560dc57. Not traced, and no fix has been
tried.

**How it shows.** A rank waits 2.07 s for an `if_absent` offload, which is stored. Seeds 80730 and 85910 wait 2.05 s and 2.02 s.

Those seeds tell other stories since the simulation's workloads changed.

**A case that is traced,** though it may have another cause. One rank is 0.99 s late for an offload, and first makes one of the same key that its
peer never makes. That one holds the block until the early rank's patience runs out, after 1.6 s. Six messages of 0.1 s follow, so the early rank waits
2.25 s. Release 0.7 waits 2.19 s with `if_absent=True`. It passed this test only because a replacing offload waited for no rival. Giving up sooner on
a slow path would fail offloads behind healthy rivals.

**Test.** That case, in `tests/simulated/test_stalls.py`, expected to fail.
