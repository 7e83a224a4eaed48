# K270: A starved node is taken for sick while a link to it opens

State: Fixed

**Found by** the simulation: seed 801114 of `starved`, the only failure among 1,500 seeds.

**How it showed.** The node waited for a core, and read its input about every 0.3 to 0.5 s. A rank that was opening a link to it took it for sick, although it answered.

**Cause.** Such a node takes that long for each step of a handshake, and the steps were timed together.

- Its challenge was no sign of life, so two steps of over 0.4 s were 0.8 s of silence.
- Its greeting was no progress for the calls that waited, so two steps of 0.7 s outlasted their 1.3 s.

**Fix.** Each step that the node's process answers counts for both. The kernel's accepting the connection does not, since it does that for a paused node too.

**Test.** tests/faults/test_slow_handshakes.py has the first cause on real processes, and tests/simulated/test_starved.py the second.
Seed 801114 tells another story since the simulation's workloads changed. Neither it, nor seeds 404639 at a01c66e and 99306 at 560dc57, which failed the same check, were run again.

**Cost.** A call that opens a link to such a node waits up to 1.6 s longer, where it failed.
