# Targets and figures of release 0.2.0

## Against other stores

[docs/performance.md](../docs/performance.md) has the method. All systems and both earlier versions ran in
turn on one idle machine, at c6d5419. Blocks a second, medians of three.

| | 2 MiB | 160 spans | 64 KiB | 4 KiB | 128 blocks of 4 KiB | 128 blocks of 2 MiB |
|---|---|---|---|---|---|---|
| This release, a match before every operation | 1,207 | 3,544 | 21,699 | 43,383 | 123,347 | 1,280 |
| 0.1.0 (aed237f), plain keys | 1,125 | 1,986 | 16,631 | 38,122 | 88,299 | 1,095 |
| The baseline (18f3856) | 871 | | 14,931 | 36,734 | | |

At 2 MiB and at 4 KiB the ranges of this release and of 0.1.0 overlap.

The same runs for every system, with their ranges. kvpact's queues were deep: its reloads waited 93-148 ms
at the 99th percentile, and up to 12% of them found their blocks evicted.

| | 2 MiB | 512 KiB in 160 spans | 64 KiB | 4 KiB |
|---|---|---|---|---|
| **kvpact** | 1,207 (1,130-1,356) | 3,544 (3,011-3,612) | 21,699 (19,994-22,150) | 43,383 (38,088-46,710) |
| Valkey 9.1 | 595 (560-635) | 2,672 (2,539-2,744) | 18,985 (15,951-19,796) | 122,463 (120,459-132,520) |
| Valkey with an all-reduce | 594 (572-608) | | 5,593 (5,463-5,692) | 7,027 (6,962-7,128) |
| Mooncake Store 0.3.13 | 592 (588-593) | 1,500 (1,465-1,553) | 6,126 (6,002-6,234) | 7,890 (7,764-8,369) |
| Bare sockets with checksums | 1,607 (1,451-1,628) | | 67,118 (59,096-69,518) | 306,336 (294,969-325,154) |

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

## Conversations on few nodes, at the end

251718f on one idle 32-core VM, with 48 nodes, 8 replicas of 2 ranks, 256-byte slices and 30,000 blocks a
second. One run each. The `away` and `map` runs went two at a time, on 16 cores each. Plain keys, at the
same commit, are in brackets. Cached replicas keep the shared prompts.

| | Kept, mean / worst | Join / drain | Busiest, bytes | Its requests/s | Its cores | Reload p99, ms |
|---|---|---|---|---|---|---|
| Chat trace | 97.0% / 92.8% | 98.8% / 99.0% | 1.12 (1.35) | 247 (647) | 0.026 (0.053) | 22 (46) |
| Cached | 96.4% / 91.4% | 98.9% / 97.6% | 1.13 (1.02) | 152 (432) | 0.019 (0.045) | 16 (44) |
| Agents | 94.9% / 92.7% | 95.6% / 95.5% | 1.34 (1.19) | 86 (98) | 0.022 (0.028) | 17 (19) |
| Cached | 94.3% / 91.5% | 95.2% / 94.0% | 1.40 (1.02) | 65 (95) | 0.018 (0.026) | 13 (20) |
| Viral prompt | 98.7% / 96.2% | 98.7% / 97.6% | 1.13 (1.31) | 176 (724) | 0.036 (0.139) | 12 (20) |
| Cached | 96.9% / 90.8% | 96.6% / 93.9% | 1.23 (1.04) | 146 (672) | 0.037 (0.133) | 12 (22) |
| Race | 94.8% / 88.8% | 95.9% / 94.4% | 1.36 (1.09) | 82 (481) | 0.015 (0.070) | 11 (17) |
| Cached | 97.1% / 92.7% | 98.7% / 97.5% | 1.49 (1.05) | 58 (422) | 0.013 (0.062) | 10 (15) |

Every new chain was stored whole with the worst node dead, and copies were at most 0.4%. The viral prompt with
2 MiB slices (4 replicas of one rank, 3,000 blocks a second) gave 1.34 and copies of 2.1%. On capped links the
chat trace's reload p99 was 100 ms against 72 with plain keys at 25 MB/s (2 KiB slices), and 208 against 99 at
6 MB/s (1 KiB). An earlier run at 25 MB/s had shown no cost.

Hits against LRU were 1.82 times in each of three runs at 99948bc, and 1.68 at 5e6a024.

128-block operations against 0.1.0, in turn on one idle VM, as medians and ranges of three. This is lower than
the [2.0 to 2.6 times](data-path.md#where-it-ended) of 06fe7a5 on another VM.

| Blocks a second | 0.1.0 | 99948bc | |
|---|---|---|---|
| 4 KiB, 6 nodes, depth 16 | 87,408 (80,970-89,199) | 153,572 (128,772-164,909) | 1.76x |
| 4 KiB, 8 nodes, depth 48 | 102,695 (83,889-124,565) | 189,462 (168,084-202,035) | 1.84x |
| 4 KiB, 12 nodes, depth 64 | 103,865 (88,071-115,115) | 201,121 (188,401-225,299) | 1.94x |
| 2 MiB | 1,367 (1,322-1,430) | 1,235 (1,046-1,466) | 0.90x |
| Reload p99 in ms at 70,000 blocks of 4 KiB a second | 19.8 (17.2-62.9) | 15.1 (12.3-19.4) | |
| The same at 600 blocks of 2 MiB | 46.2 (34.5-65.3) | 41.8 (40.9-63.0) | |

To tell a loss from the VM, 06fe7a5 and a59e660 then ran in turn, four times each. Medians were 168,100 against
165,400 with 6 nodes, 234,800 against 207,800 with 12, and 1,452 against 1,394 at 2 MiB. All ranges overlap, so
a loss of a tenth with 12 nodes is possible and not shown. At 2 MiB three VMs gave 0.87, 1.06 and 0.90 times
0.1.0, so "no worse" is not met.
