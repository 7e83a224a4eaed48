# K25: an executor once grew from 381 to 754 MB

**Not shown again.** Found in a bench of the chat trace. K69 or K70 may have been the cause, but nothing proves that.

| Run, on three or four cores | Result |
|---|---|
| `kvpact bench --trace CHAT --split 10 --speed 40 --ranks 1 --slice-bytes 4KiB`, to its end: 36,000 operations | The rule `growth` holds |
| The same with 2 ranks for 60 s, with one node paused for 20 s and the other for 3 s | It holds |
| 2 ranks that each make 1.5 million matches, offloads and lookups in 90 s, as fast as they can, with a node paused from 40 to 65 s | Private memory of the larger executor: 14 MB at first, 38 MB at 40 s, and 52 MB from 50 s to the end |
| The original command, with its slices of 2 MiB, for 90 s. The load generator fell behind, and made 8% of the calls | The executor: 14 MB at first, 22 MB from 8 s on, 25 MB at the end |
| The same with `--slice-bytes 4KiB --replicas 8`, at the full rate. One node is paused for 20 s and later cut off for 5 s, and another is restarted | All eight: 14 MB at first, and 17 MB at the end |
| `--rate 200000 --plain-keys --request-blocks 2` | No evidence: the load generator fell behind, and made almost no calls |

**Test.** `tests/known_bugs/test_under_load.py` has the case, which passes.

**An hour's soak** of 93c71fd0 (`python -m benchmarks.soak`, one run) had three nodes with drives, a new replica every 15 s or so, and a new tenant for each chat. The replica that stayed stored 198,529 blocks, and none failed.
No process gained threads, or more than three descriptors.

| Private MiB at minute | 0 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| A node | 28 | 67 | 78 | 85 | 91 | 97 | 97 |
| The executor | 20 | 22 | 24 | 24 | 26 | 27 | 27 |
| Its two ranks | 17 | 19 | 19 | 20 | 20 | 20 | 20 |

The other two nodes ended at 99 and 100 MiB, and still grew. By the code, each new tenant costs every node and executor an entry in the log, up to 65,536, and a node an account, up to 16,384.
That would explain a growth that slows after 45 minutes, but no heap was examined, and the run was too short to show the end.

**Half an hour's soak** of 75447c0e, before release 0.12 (one run, on four cores that tests shared), had 156 passing replicas. The one that stayed stored 182,888 blocks and reloaded 182,270. None failed, and none was wrong.
No process gained a thread, or more than one descriptor.

| Private MiB at minute | 0 | 5 | 10 | 15 | 20 | 25 | 29 |
|---|---|---|---|---|---|---|---|
| The largest of three nodes | 28 | 50 | 57 | 61 | 66 | 68 | 71 |
| The executor | 20 | 20 | 21 | 21 | 21 | 21 | 22 |
| Its two ranks | 17 | 19 | 19 | 19 | 19 | 19 | 19 |

The nodes still grew by about 0.6 MiB a minute. So one node's heap was traced in a further run of under four minutes, with faster chats. It gained 5.4 MB in 110 s.
The largest parts were tenants' accounts, the ids of evicted blocks, the branches of prompts, and the log's entries for tenants that ask for two copies. Each of those has a limit.
Neither run was long enough to show the growth end.
