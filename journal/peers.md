# Measuring against the peers

A speed claim is worth only as much as the tuning of what it is compared with. `benchmarks/compare`
runs kvpact, Valkey, Valkey with a gloo all-reduce, Mooncake Store and bare sockets through one
driver. This page records how each was tuned; `benchmarks/compare/rows.py` holds the winners.

Figures are blocks a second on 16 cores of a 32-core AMD EPYC VM (Linux, Python 3.11) that ran
nothing else: 8 ranks, 2 replicas, 16-block operations, 60:25, 2 s a run. They are medians of three
unless marked *once*. Each is `python -m benchmarks.compare run SYSTEM` with the options shown.

**Compare only figures taken in turn.** The same bare-socket command gave 2,330 on one VM and
1,360 on another of the same size, and one shape ranged from 1,419 to 1,943 within ten minutes. We
suspect memory bandwidth shared with the host's other tenants. Differences under 10% here are noise.

## The driver

| Choice | Why |
|---|---|
| Every offload has fresh keys, and the store is filled until each process reports evictions | Overwriting a few keys keeps the work in the CPU's cache |
| Reloads pick from the newest third of the capacity | An LRU holds these, so quick misses cannot win. A miss counts as nothing |
| The first rank to reach an operation decides it for its replica, in shared memory | Ranks that shed load each on their own would measure the driver. A barrier would give Valkey's ranks the cost of agreeing |
| Stamps at both ends of each slice, and one reloaded slice in 127 compared in full | The driver takes 1-2% of the CPU at 2 MiB, and about 10% of Valkey's at 4 KiB |
| Peers run in a network namespace with only loopback, reno, and huge pages for pools and heaps | Mooncake binds every interface, and neither peer can set congestion control on a socket. The namespace allows reno and bbr here, not cubic |

One mistake: CPU time was first read from `/proc` process by process. On saturated cores that took
long enough to move the window, and gave 0.10 to 0.94 CPU-s/GB for runs that all kept 16 cores busy.
The driver now reads the processes' CPU clocks, and prints `other_cores`, the time on its cores that
is neither idle nor its own, as a cross-check.

## Bare sockets, the limit

One connection a rank, a ring as large as the others' stores, xxh3 at the writer and the reader.

| 2 MiB slices, `--stores 16` | Blocks/s | CPU-s/GB |
|---|---|---|
| `--send send` | 807 | 1.18 |
| `--congestion bbr` | 887 | 0.89, and 2.4 cores charged to no process |
| `--replicas 1` | 1,114 | 0.63 |
| `--no-huge-pages` | 1,289 | 0.74 |
| `--congestion cubic` | 1,375 | 0.69 |
| sendfile, reno, huge pages | 1,432 | 0.67 |
| `--chunk-bytes 256KiB` | 1,448 | 0.66 |
| `--socket-bytes 1MiB` | 1,488 | 0.64 |
| **`--chunk-bytes 256KiB --socket-bytes 256KiB`** | **1,516** | **0.61** |

The last was the fastest in two rounds of three, and second in the other; small chunks probably
stay in the cache between the hash and the copy. At 64 KiB the limit is 48,200 and at 4 KiB 274,000, where a
third of the CPU is the driver's. With 4 store processes, their GILs left cores idle at 4 KiB.
`MADV_COLLAPSE` refuses a memfd unless its mapping starts on a 2 MiB boundary, which `mmap` does
not arrange.

## Valkey 9.1

Two changes beat the usual recipe of redis-py, MSET and `allkeys-lru`:

- **A direct client** that speaks RESP and reads into the pool is 18-32% faster than redis-py with
  hiredis in the same shape. The comparison shows both.
- **`volatile-ttl` with MSETEX.** Valkey's LRU clock ticks once a second, about as often as this
  store turns over, so `allkeys-lru` hit only 73%, 88% and 59% at the three sizes (*once*). With
  one expiry for all keys it evicts the oldest, and hits 100%.

| Slice | Shape | Blocks/s |
|---|---|---|
| 2 MiB | **`--stores 16 --depth 1`** (1.18 CPU-s/GB, reload p99 62 ms) | **720** |
| | `--stores 16`; `--stores 32`; redis-py with 16 (all depth 2) | 682; 706; 518 |
| | *once*, depth 1: 4, 8, 16, 32 stores | 446, 466, 652, 614 |
| | *once*: 4 stores of 4 io-threads; 1 replica; 4 replicas; bbr; small pages | 558; 581; 620; 629; 625 |
| 64 KiB | **`--stores 8 --depth 4 --replicas 1`** | **18,900** |
| | 2 replicas with 8, 12, 16 stores; redis-py with 8 | 15,500, 16,500, 17,400; 13,100 |
| | *once*: 1, 2, 4 stores; 4 stores of 2 io-threads | 5,200, 10,000, 11,700; 15,000 |
| 4 KiB | **`--stores 8 --depth 16`** | **63,100** |
| | 6, 12 stores; 4 of 2 io-threads; 1 replica; redis-py with 6 | 59,300, 62,200; 63,300; 55,100; 47,900 |
| | *once*, 8 stores: depth 1, 4 | 29,700, 47,800 |

## Valkey with a gloo all-reduce

Ranks wait for each other in the all-reduce, so more replicas fill the cores.

| Slice | Shape | Blocks/s | *Once*: 2 replicas; 1 replica |
|---|---|---|---|
| 2 MiB | `--stores 16 --replicas 4` | 575 | 584 |
| 64 KiB | `--replicas 4 --depth 4` | 5,150 | 3,320; 1,830 |
| 4 KiB | `--replicas 4 --depth 4` | 5,640 | 4,330; 1,790 |

## Mooncake Store 0.3.13.post1

| Slice | Shape | Blocks/s | Others tried |
|---|---|---|---|
| 2 MiB | `--replicas 1 --stores 16` (1.77 CPU-s/GB) | 503 | 8 stores 493. *Once*, 4 stores: 478; 2 replicas 364; no connection pool 411 |
| 64 KiB | `--replicas 1` | 6,190 | *Once*: 2 replicas 4,290; 8 stores 6,190 |
| 4 KiB | `--replicas 1` | 7,120 | *Once*: 2 replicas 4,700; 8 stores 7,140 |

With leases of 1 s it hit as little as 78% on the faster VM, where the store turns over in less
than a lease; with 300 ms it hits 100%. The 0.3.13 wheel without CUDA still links `libcudart`, and
post1 does not.

## With chains

kvpact now keeps a chain on one node, so the peers may too. `--grouping` chooses their server by the
chain, by the chain and the rank, or by the key as before; Mooncake is told a preferred segment.
Single runs of 1.5 s, in turn on one quiet VM:

| | By chain | **By chain and rank** | By key |
|---|---|---|---|
| Valkey, 2 MiB | 467, with 9 cores idle | 637 | 584 |
| Mooncake, 2 MiB | 533 | 601 | 593 |
| Valkey, 64 KiB, one replica | | 20,800 | 19,900 |
| Valkey, 4 KiB | 121,300 | 120,700 | 74,300 |

Exactly our grouping would have flattered us: a Valkey server has one thread, and all eight ranks
would queue for it. Grouping raised the bar at 4 KiB by 60%, and a depth of 48 by 16% more.

With 160 spans Valkey's client hands the pieces to `sendmsg` and reads into them (2,300), or copies
them through a buffer with numpy (1,500-1,900). Mooncake always uses the buffer (1,560); its calls
for several buffers were not tried. Every system's pool has huge pages.

kvpact pays for a match before **every** offload and every reload, while the peers are never asked
what they hold. An engine pays less than that, since one match serves both. Deeper queues suit it:

| Slice | Depth and blocks/s |
|---|---|
| 2 MiB | 2: 1,095. 3: 1,229. **8**, with 16 GiB: 1,457 |
| 160 spans | 4: 2,770. 12: 2,870. **24, one replica**: 3,210 |
| 64 KiB | 16: 18,300. **48**: 22,200 |
| 4 KiB | 32: 38,400. **128**, four nodes: 51,600 |

Those depths buy the rate with waits of 100 ms and more, so latency is measured apart, at a fixed
rate. A chain of 2 MiB slices is 256 MiB, an eighth of a node of the old 8 GiB store, and up to 5%
of reloads missed there; the row now has 16 GiB for every system. On this VM bare sockets were
faster without the small chunks (1,757 against 1,577), so both shapes run and the faster is the limit.

## Repeating it

```sh
benchmarks/compare/setup.sh
vendor/peers/venv/bin/python -m benchmarks.compare suite throughput --out results.jsonl
vendor/peers/venv/bin/python -m benchmarks.compare chart results.jsonl chart.svg
```

The suite's other parts are `long-operations`, `waits`, `node` and `variants`. The peers need `unshare` and `ip`.
