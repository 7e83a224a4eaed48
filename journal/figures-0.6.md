# What the fixes of 0.5 and 0.6 cost in speed

Each pair ran in turn on an otherwise idle 32-core AMD EPYC VM, three times after a warm-up, beside release 0.3
(10c6a28). The runs are given in their order. The figures hold all fixes since 0.3; none was timed by itself.

## Loopback

`python -m benchmarks.compare run kvpact --seconds 3` with `KVPACT_SECRET` set, so frames have MACs. Commit 0f9952e is
release 0.5 with those MACs.

| Blocks a second; slices, and `--depth` | 0.3 | 0f9952e |
|---|---|---|
| 2 MiB, 2 (`--capacity 16GiB`) | 1,083, 1,223, 1,158 | 1,131, 1,125, 1,103 |
| 64 KiB, 20 | 20,533, 22,682, 23,203 | 19,204, 19,433, 19,384 |
| 4 KiB, 24 | 38,590, 38,487, 40,080 | 33,106, 34,889, 30,958 |

So large slices have not become slower by a third, as [the noisy runs of 0.4](figures-0.4.md) suggested. Small ones are
about 15% slower.

`kvpact bench --replicas 2 --slice-bytes 64KiB --rate 4000 --seconds 8 --data-dir DIR` stored every block in all runs.

| | 0.3 | 0f9952e |
|---|---|---|
| Offload p50, ms | 11.4, 11.4, 13.2 | 13.8, 14.1, 14.0 |
| Offload p99, ms | 73, 90, 111 | 169, 124, 218 |
| CPU, s a GB | 2.58, 2.66, 3.04 | 3.13, 3.17, 3.24 |
