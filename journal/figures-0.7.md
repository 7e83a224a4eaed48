# What the fixes up to 0.7 cost in speed

The method is that of [0.6](figures-0.6.md), without a warm-up run. The figures hold all fixes since 0.3; none was timed by
itself. Valkey, capped links, matches after growth and the handover were not timed again.

| Blocks a second; slices, and `--depth` | 0.3 | aedb2c5 |
|---|---|---|
| 2 MiB, 2 | 1,173, 1,173, 1,154 | 1,149, 1,140, 1,014 |
| 4 KiB, 24 | 40,701, 41,596, 36,181 | 28,895, 32,275, 30,668 |
| 4 KiB, 24, `--keys plain` | 24,704, 31,163, 30,325 | 14,704, 16,125, 20,799 |

By the medians, large slices are 3% slower, small ones 25%, and small plain keys 47%. Which fixes cost that was not traced.

## Seeds

| Commit | Seeds | Failed |
|---|---|---|
| a01c66e | 30,000, from 400,000 | 404639 ([K270](bugs/K270-starved-node-taken-for-sick.md)), and the four of [K377](bugs/K377-failures-behind-rivals.md) |
| d0d4587 | 10,000, from 500,000 | None |
| 560dc57 | The first 12 of 20 parts of 100,000 | 91705 (`race`, completion); 99306 (`starved`, work succeeds); 12349 (`starved`, work succeeds); 80730 (`race`, completion); 85910 (`conversations`, completion) |
