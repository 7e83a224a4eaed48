# What the fixes of 0.4 cost in speed

Each pair ran in turn on an otherwise idle 32-core AMD EPYC VM, three times, beside release 0.3 (10c6a28). The
runs are given in their order. No fix was timed by itself.

## The small rig

`kvpact bench` with the options of [the small rig](../docs/bench.md) and `--capacity 2GiB`. Waits are in ms.

| Replicas' links 81% used (`--replica-mbit 600`) | 0.3 | f8e03c0 |
|---|---|---|
| Stored | 55.3, 54.9, 50.3% | 99.5, 99.7, 100% |
| Prefix hits | 56, 56, 48% | 79, 74, 85% |
| Violations | 71, 68, 76 | 0, 0, 0 |
| Times that a node was taken for sick | 9, 1, 0 | 0, 0, 0 |
| Match p50 | 9, 10, 8 | 18, 18, 17 |
| Match p99 | 460, 345, 448 | 113, 63, 69 |
| Reload p50 | 230, 205, 161 | 353, 341, 408 |
| Reload p99 | 1,720, 2,170, 2,389 | 2,249, 2,299, 2,996 |
| Offload p99 | 5,053, 6,034, 5,977 | 5,398, 5,496, 5,756 |

The full rig was not run with those links 54% or 65% used.

| Nodes' links 81% used (`--node-mbit 1200`) | 0.3 | f2554f2, with K17's fix before its last edit |
|---|---|---|
| Stored | 100% in all | 100% in all |
| Prefix hits | 99.1, 99.5, 99.5% | 99.1, 99.5, 99.5% |
| Match p99 | 20, 17, 16 | 22, 23, 21 |
| Reload p50 | 71, 71, 69 | 72, 74, 75 |
| Reload p99 | 323, 323, 272 | 291, 326, 328 |
| Offload p50 | 216, 209, 226 | 221, 220, 223 |

## Loopback

`python -m benchmarks.compare run kvpact --seconds 2`, in blocks a second. The VM waited 11 to 74 s a run for its
host's cores, and 0.3's own runs differ by up to 2.2 times. So these show no more than that large slices may have
become slower, by a third or more. They need taking again on a steady machine.

| Slices, and `--depth` | 0.3 | 497d8dc |
|---|---|---|
| 2 MiB, 2 | 981, 799, 553 | 590, 556, 560 |
| 64 KiB, 20 | 16,000, 8,919, 19,349 | 7,920, 10,055, 13,769 |
| 4 KiB, 24 | 17,123, 23,220, 17,236 | 22,483, 24,023, 24,682 |

In the same runs, `kvpact bench --replicas 2 --slice-bytes 64KiB --rate 4000 --seconds 8 --data-dir DIR` stored
every block. Its offloads took 24, 28 and 26 ms at the median with 0.3, and 54, 26 and 20 ms with 497d8dc.
