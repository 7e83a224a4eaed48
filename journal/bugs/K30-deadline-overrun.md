# K30: `deadline_s` has been overrun by up to 67 ms

**Open. Shown only where cores are short.**

**Found by** the runs at fleet scale, where 47 of 1,096 reloads that reached a deadline of 0.5 s ended over 20 ms after it.

**Runs.** `kvpact bench --store-nodes 3 --ranks 8 --slice-bytes 32KiB --think 2 --deadline D` on 4 cores. One node was paused and one restarted, and in the
first two runs one was cut off. Each rank's report counts, from its own submit.

| Replicas | Links used | D | Cores that the system used | Reached the deadline | Over 20 ms late | Latest |
|---|---|---|---|---|---|---|
| 2 | 80% | 0.5 s | 1.7 | 127 | 0 | 15 ms |
| 2 | 65% | 0.05 s | 1.0 | 712 | 0 | 8 ms |
| 8 | 69% | 0.05 s | 2.9, beside 64 schedulers | 2,320 | 460 | 241 ms |

Earlier, 200 reloads of 60 slices of 2 MiB with a deadline of 10 ms had none that was 20 ms late.

**Cause, probably.** A verdict takes several hops among the ranks, and each waits for a core. The fleet's worst case was on a machine with 17% stolen time.
Nothing was found in the code, and nothing was changed.

**Test.** `tests/known_bugs/test_under_load.py` has the case, which is expected to fail.

**Since 0.9** a verdict takes no hop among the ranks of one machine. The third run was made again with `--rate 1200`, no capped links, and each node paused once. About 55
operations a run reached the deadline. Counted from the last rank's submit, the latest ended 33, 12 and 13 ms after it with 0.8, and 5 and 4 ms after it now. An earlier run of the
new design had 130 ms, when making the copier's buffers still [stopped the loop](../one-process.md#following-the-bottleneck). The executor and the schedulers must still get a core, so the bug stays open.

**In release 0.11,** the test runs beside eight busy processes on each of its two cores. It failed 2 runs of 2: the latest reloads ended 68 and 58 ms after their deadline.
