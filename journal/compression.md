# Lossless compression at the ranks

Links and memory are the fleet's limits, while a rank moves under 1 GB/s and has cores to spare.
[The manual](../docs/compression.md) has the format. Unless a table says otherwise, figures are from three cores
of a busy 32-core AMD EPYC VM, where one loop ran at anything from 3.5 to 9.4 GB/s within a minute.

## The code

Only exponents shrink. I took the caches of SmolLM2-135M-Instruct and GPT-2 (`benchmarks/real_caches.py`; computed in
float32 and then cast, fp8 with a scale of 1), and sorted each exponent by its distance from the mean of its 2 KiB.
The order is nearly the same for both models and all types, and the shares fall by a half or more every two steps. So one
fixed table and a Rice code will do. The unary digits go level by level, so `pext` and `pdep` code 64 numbers at once.

| SmolLM2 | bfloat16 | float16 | e4m3 | e5m2 |
|---|---|---|---|---|
| Computed: 4 levels | 1.459 | 1.145 | 1.136 | 1.317 |
| 5 levels | 1.473 | 1.154 | 1.161 | 1.348 |
| **6 levels** | 1.479 | 1.158 | 1.169 | 1.358 |
| 7 levels | 1.481 | 1.159 | 1.169 | 1.362 |
| The exponents' entropy, given the mean | 1.490 | 1.164 | 1.178 | 1.375 |
| Measured, slices of 640 KiB | 1.477 | 1.156 | 1.165 | 1.356 |
| The same for GPT-2 | 1.476 | 1.156 | 1.175 | 1.371 |
| The bench's `--contents` | 1.480 | 1.158 | 1.173 | |
| The same in slices of 4 KiB | 1.471 | 1.153 | 1.168 | |

`python -m benchmarks.codec`, from cold memory, with the checksums:

| GB/s to encode, and to decode | bfloat16 | float16 | e4m3 |
|---|---|---|---|
| AVX-512, SmolLM2 | 4.3, 5.0 | 3.1, 4.4 | 2.3, 2.1 |
| AVX-512, GPT-2 | 3.2, 3.9 | 3.0, 3.5 | 2.2, 2.5 |
| AVX-512, the bench's contents at 4 KiB | 3.3, 3.7 | 2.7, 3.3 | 2.2, 2.0 |
| AVX2, the bench's contents | 2.7, 2.6 | 2.5, 3.3 | 2.5, 2.5 |
| Portable, on the same x86, GPT-2 | 0.6, 0.8 | | |

Tiles alone reach 7.0 and 9.3 for bfloat16 in a quiet moment, and hashing alone 16-20, so there is still room. fp8 has twice the
exponents in a byte. An aarch64 build under qemu wrote the same bytes for 16,000 tiles; no ARM processor has been timed.

| Tried, in one process by turns | Median GB/s | Kept |
|---|---|---|
| Steps of 8 KiB, no prefetch | 3.1, 3.7 | |
| Steps of 2 KiB, no prefetch | 2.5, 3.9 | No |
| Prefetch the slot, a tile at a time, into the first cache | 3.4, 3.8 | No |
| The same, with the loops over levels unrolled | 3.4, 3.9 | No |
| Prefetch into the outer caches | 3.7, 4.8 | Yes |

Encoding tiles is the top line of a loaded run's profile, at 18%. I guessed at stores to cold scratch memory, but
prefetching that left it at 18%. The largest part is storing the bit planes.

The tests ran under ASan and UBSan with 60 seeds, which is about 72,000 damaged slices, and nothing was reported.

## Decisions

- **The type comes from the contents.** `dtype` is any string, and an engine may keep fp8 as `uint8`. One to four
  samples of 1 KiB a frame are coded as each type. That takes about 3 µs for a frame of 1 MiB, and noise then takes the
  old path, `sendfile` included. Samples of padding are skipped, since zeros shrink most as the wrong type.
- **Sizes travel in the frame, not in the message.** A message is queued, with its MAC, before a thread has encoded its
  slices. Sizes in it would have meant holding back all later messages of the link, and two more wake-ups.
- **A frame is encoded whole, when its socket gets to it.** A node needs the sizes first, to give the slices their room.
  Scratch memory is 256 MiB for the process. A frame that finds none goes plain, so nothing ever waits for it.
  Decoding needs only 128 KiB, and runs under the same lock as a plain receive, so abandoning a reload needs no new rule.
- **A coded slice holds its plain checksum too.** With only a checksum of its own bytes, a node could not tell that the
  sum *beside* a slice was damaged, and would keep for ever a block that every reader refuses.
- **Valkey stays plain.** Its slices go through Python threads and not the pump, so it would need a second
  streaming decoder and a second choice of when to code.

## Where links are the limit

An otherwise idle 32-core VM ran the two commits in turn, six loads at once on five cores each. a72ce54 has only random contents.

    kvpact bench --slice-bytes 32KiB --request-blocks 200 --think 3 --slots 4096 --warmup 8 --seconds 15 \
        --recompute-rate 23.4MB --capacity 2GiB --store-nodes 2 --replicas 4 --node-mbit 1200 --rate RATE --contents bfloat16

| Rate, old and new | a72ce54: stored and hit a second | 7a7a765, default | Medians | Reloads on time, old and new |
|---|---|---|---|---|
| 1,300 and 1,820 | 1,271; 1,273; 1,273 | 1,800; 1,798; 1,794 | 1.41 | 100%, 100% |
| 1,400 and 1,960 | 1,392; 1,393; 1,393 | 1,928; 1,929; 1,929 | 1.38 | 98%, 100% |
| 1,500 and 2,100 | 1,641; 1,642; 1,641 | 2,154; 2,154; 2,157 | 1.31 | 100%, 100% |
| 2,600 and 3,640 | 1,295; 1,174; 1,214 | 1,935; 1,978; 1,982 | 1.63 | 92-98%, 95-98% |
| 3,600 and 5,040 | 1,381; 1,377; 1,484 | 2,055; 2,041; 2,026 | 1.48 | 92-99%, 95-99% |
| 5,040 for both | 1,487; 1,356; 1,421 | The same runs | 1.44 | 94-96%, 95-99% |

In the first three rows both serve everything, so the ratio is only that of the requests drawn: they show that 1.4 times the
rate is carried. The last three are overloads, and show the capacity. The most stored a second is 1,066 and 1,589, or 1.49 times.
With compression off, 7a7a765 made 1,420, 1,407 and 1,364 at a rate of 3,600, so the gain is compression's own.

Both begin to fail at the same point. In single runs on three cores, a72ce54 made 1,485 at 1,600 (96% on time) and 1,318 at 1,750 (83%).
The new code made 2,130 at 2,240 (96%) and 1,916 at 2,450 (91%, but only 68% of blocks hit, against 84%).

## Where cores are the limit, and at idle

`python -m benchmarks.compare run kvpact --replicas 1 --stores 2`, with `KVPACT_COMPRESSION` set by turns. A run with * was over its budget.

| `--slice-bytes 640KiB --depth 3` | Blocks a second | CPU-s a GB, median |
|---|---|---|
| bfloat16, off | 1,104; 1,440; 1,139 | 0.46 |
| bfloat16, on | 715*; 864; 725* | 0.73 |
| bfloat16, auto | 998*; 1,340; 945* | 0.53 |
| Random, off | 1,093; 1,158; 1,056 | 0.48 |
| Random, auto | 1,269; 1,088; 866*, which shared its cores with another benchmark | 0.48 |

| Median reload in ms, bfloat16, `--mix 1:3` | Off | On |
|---|---|---|
| `--slice-bytes 640KiB --rate 100`: 16 blocks, with a budget of 64 | 19.4; 18.1; 18.6 | 32.7; 25.5; 27.1 |
| `--slice-bytes 4KiB --blocks 4 --rate 300` | 5.3; 5.1; 5.4 | 5.8; 4.5; 4.9 |

## The default

Coding only while links are full was the first idea. But the store's memory is always full, so coding always gains
something. The only question is whether the executor can afford it, and its own threads' wait for cores tells that.
So `auto` halves what it codes after each quarter of a second with a shortage, and doubles it otherwise.

It always codes 400 MB/s, so that a machine which is busy for other reasons does not give up a third of the store. That floor, and decoding what it
wrote, are the likely reason why `auto` is 7-17% behind `off` on three saturated cores. It should weigh less on more cores, which was not measured.
