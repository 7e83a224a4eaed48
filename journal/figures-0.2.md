# Targets and figures of release 0.2.0

[docs/performance.md](../docs/performance.md) has the method. All systems and both earlier versions ran in
turn on one idle machine, at c6d5419. Blocks a second, medians of three.

| | 2 MiB | 160 spans | 64 KiB | 4 KiB | 128 blocks of 4 KiB | 128 blocks of 2 MiB |
|---|---|---|---|---|---|---|
| This release, a match before every operation | 1,207 | 3,544 | 21,699 | 43,383 | 123,347 | 1,280 |
| 0.1.0 (aed237f), plain keys | 1,125 | 1,986 | 16,631 | 38,122 | 88,299 | 1,095 |
| The baseline (18f3856) | 871 | | 14,931 | 36,734 | | |

At 2 MiB and at 4 KiB the ranges of this release and of 0.1.0 overlap.

| Measure | Target | Measured |
|---|---|---|
| 2 MiB against bare sockets | 90% | 75%, and 84% with 128-block operations |
| 160 spans against the best peer | 2x | 1.33x |
| 64 KiB and 4 KiB against Valkey | 1.5x, 1x | 1.14x, 0.35x. Grouping its keys made Valkey 60% faster at 4 KiB |
| One node | 28 GB/s | 24.4; bare sockets on those cores 21.8 |
| Reload p99 against Valkey's | 0.5 | 0.39 with equal grouping, 0.63 without |
| 128 blocks of 4 KiB against 0.1.0 | 2.5x | 1.40x |
| Submit p99.9 | 100 µs | 174 µs |
| Adapters against the bare API | 0.9 | vLLM 0.65-0.87, SGLang 0.67-0.95 |
| A match of 240 blocks | 3 ms | 5.1 ms |
| Hits against LRU | 1.8x | 1.70x at 2,003 blocks a node, 1.75x at 4,005 |
| Busiest node's requests a second, agents with no cache | 97, as with plain keys | 120 |

[data-path.md](data-path.md) says what stands in the way. The calls of over 1 ms of CPU that 0.1.0 could not
explain each had a garbage collection inside.
