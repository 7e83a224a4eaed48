# What the schedulers and the adapters cost, once ranks share an executor

## The scheduler's side

At 4 KiB the ranks' own processes take 7.8 of 14.8 busy cores, a fifth of that in the benchmark's driver. We expected system calls and wake-ups. But
of a rank's 162 us for a match and a transfer, only 15 were in the kernel. The profile was flat: about 265 calls, none with over a tenth of the time.

We removed calls: no claim of slots for a match, no search for other executors of a pool that has one, the last valid origin
and header remembered, no bell for a wait that need not sleep, and none rung for completions that the same poll takes.

| `benchmarks.compare run kvpact --slice-bytes 4KiB`, three runs in turn | Before | After |
|---|---|---|
| One replica, four cores: the client's CPU over the driver's | 3.64-3.76 | 3.15-3.24 |
| Six replicas at depth 12, 16 quiet cores: blocks a second | 69,100 (66,800-75,500) | 70,300 (68,600-72,400) |
| The same: the ranks' cores | 7.67-7.85 | 7.19-7.27 |
| The same: a submit's p99 | 103-111 us | 87-89 us |

So the client takes 14% less, and a gain in the rate is not established. Even a client that cost nothing would give only 1.6 times the rate.

| Not built | Why |
|---|---|
| Submit and poll in C | They must survive a signal handler's exception at any line, so the logic would exist twice |
| One rank sends the keys, and the others only their slots | Packing 16 keys takes under 2 us. And ranks that gave different keys would go unnoticed |
| A match that also reloads | Neither engine can lend slots before it knows the match's result |

## The adapters

The target was 0.9 of the bare API's rate at 64 KiB. Three runs each, on four cores of a busy VM:

| Share of the API's rate | Offload | Reload |
|---|---|---|
| vLLM 0.31, eight prefixes of 1,024 blocks | 0.67-0.73 | 0.67-0.75 |
| The same, one prefix | 0.57-0.71 | 0.47-0.49 |
| SGLang, eight ranks, before | 0.71-0.81 | 0.82-0.86 |
| SGLang, with no Python call for each key in a read, and hashes made once | 0.70-0.80 | 0.87-0.98 |

**vLLM.** The API takes 17 to 20 us a block. Without a GPU, the copy between vLLM's cache and the pool takes 10 us on the model's thread,
and vLLM's own bookkeeping is most of the rest of the profile. These changed nothing beyond the noise, and were dropped:

- Pieces of 4 or 8 MiB in place of 16: 0.59-0.70.
- Other ways to copy: 9.9 to 14 us, against 10.8 and 11.9.
- Plain tuples and comprehensions in the connector's loops over blocks: 0.69-0.78.

**SGLang.** The bare API offloads just as slowly from SGLang's pool (0.68-0.81), which has small pages. With huge pages forced on it, the adapter reached 0.88 and 0.92.
We did not ship that: with a GPU the pool is pinned before we see it, and the kernel does not move pinned pages.
