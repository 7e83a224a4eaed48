# vLLM: the time to the first token

Figures are from 3 cores of a 32-core VM that other work kept busy (load average 20 to 35). Counts of steps
do not depend on that, unless a reload outlasts a step.

## The problem

Every order to a worker went with a step's plan, and every answer with a step's output. With asynchronous
scheduling, one question and its answer took two or three steps. A reload took a round for each poolful, and
at most 256 MiB reached the cache in a step. An offload that found no slot was lost when its request ended.

The case: vLLM 0.36's real scheduler, 16,384 tokens in 2 MiB blocks, 8,192 tokens a step, steps of 1 s, and
the default pool of 1 GiB. Computing alone takes 3 steps.

| Version | Steps after a miss | After a hit | Prompt stored, with a one-token answer |
|---|---|---|---|
| Before | 6 | 14 | 42% |
| **Now** | 3 | 3 | 100% |
| Now, but a step never waits for a match | 4 | 5 | 100% |
| Now, but a match starts only when vLLM asks | 3 | 3 | 100% |

So on an idle engine, the short wait gains a step and starting at arrival gains nothing. Starting at arrival is
kept because a request that queues then finds its answer ready, and no step waits for it. The 5 should be a 4;
probably that reload of 2 GiB took longer than its step.

## Getting out of the steps

| Option | Outcome |
|---|---|
| vLLM 0.36's polling between steps | Not built. By its source, it is off with pipeline stages, missing in 0.31, and passes results on only with a step's output. It cannot start a match |
| An executor in the scheduler, for matches | Not built: a block's identity includes every rank's slice size, so it would find nothing |
| Compute at once, and drop the work on a hit | Not built: a hit would waste a step of the whole batch's budget |
| Reload inside the step that computes | Not built: every running request would wait for the store |
| **A thread in each worker, and a ZeroMQ line to the scheduler** | Kept |

A reload's order still goes with the plan. That puts it after the worker's check of its weights, and after
the steps that last used its blocks. The workers pace it themselves, in one order on every rank, so ids still
rise and no rank waits for slots that a peer has given to something else. The price is that a short reload
queues behind a long one of the same engine.

A wrong guess: that a faster match changes nothing else. After an update that only the workers see, the next
request used to wait for its match long enough for the scheduler to hear of the update. Now it was admitted at
once, on vLLM's own blocks of the old weights. A worker now reports such an update before it matches.

## The tail

Holding a finished request's blocks, as other connectors do, lets a paused store pin the cache and makes a
reset fail. But those blocks stay in vLLM's prefix cache, last in line for eviction. So the tail is read from
there, while each block still has its hash. Offloads are still paced by the pool: an engine that fills more than
three quarters of it in every step drops some, and counts them.

## Deadlines

A fixed 6 GB/s would be far too strict for a small model on a CPU. The connector takes the best speed that a
step has shown, timed from plan to output, which can only be too low. The first version gave up at the deadline
itself, and so never used the leading blocks that the executor agreed on just after it.

## Draft models and MultiConnector

A draft's layers are in the same blocks, so its weights and settings join the identity. EAGLE fills a position
from the next token. vLLM 0.36 hashes that token with the block, and 0.31 does not; there a block takes the next
block's hash, which gives the same hit as vLLM's own cache. Log-probabilities cannot show a wrong draft cache, so
the test also makes a model its own draft and counts the accepted guesses.

Under MultiConnector, the danger is storing another connector's blocks under this engine's fingerprint. Turning
offloads off after the first such load would be safe, and useless beside a local tier. So blocks are marked
until they are reused. MultiConnector passes on only one handshake, so the workers greet in their first report.

## On real servers

`benchmarks/vllm_first_token.py --rounds 5`: vLLM 0.31, SmolLM2-135M, 1,025 tokens, three servers on the three
cores. Median and range in ms:

| Case | Time to the first token |
|---|---|
| Without the connector | 5,078 (4,674 to 6,985) |
| After a miss | 6,389 (5,079 to 6,843) |
| From the store | 144 (123 to 224) |
| From its own cache | 110 (97 to 123) |
| From its own cache, without the connector | 96 (86 to 110) |

The ranges of the first two overlap, and this machine cannot tell whether a miss costs anything. A later run,
on ten busy cores, gave 5,398, 5,641, 143, 114 and 109, with the same overlap.

## A paused node

The real scheduler on two ranks, with default settings and a model that sleeps by the token. The wait is from the
request's arrival, or its match's answer, to its first step. Single runs, in ms:

| Recomputing takes | Paused before the match | Paused before the reload |
|---|---|---|
| 26 | 70 | 94 |
| 102 | 83 | 183 |
| 256 | 125 | 323 |
| 2,048 | 573 | 817, when the executor gave up on the node |

Under SGLang, a prefetch of 4,800 tokens from a paused node ended after 91 ms where recomputing was said to take
94, and after 356 where it was said to take 1,172.

## The cost

`benchmarks/vllm_adapter.py`, timed by the thread's CPU, with 256 requests decoding and a new one in each step.
With the line, the connector's part of the scheduler's 10 ms at first rose from 1.0 to 1.7 ms, and its part of the
model's thread fell from 1.7 to 1.0 ms. Without asynchronous scheduling, the wait for a new request's match
adds to its step too.

A profile showed where it went: 0.7 ms for the 16 requests that filled a block, 0.2 ms for looking at the other
240, and 0.25 ms each for sending a match and for reading the line. Medians of a step, under a load average of
40 to 75. Runs differ by about 0.15 ms:

| Version | In the scheduler, ms |
|---|---|
| With the line, as first built | 2.1 |
| Fewer calls and objects for each block | 1.9 |
| Also: an answer is offloaded 128 tokens at a time, and a decoding request is passed over between blocks | 1.5 |
| Also: the line is read once a step, not twice | 1.23, 1.39, 1.26 |
| Release 0.2, in turn with that | 1.33, 1.24, 1.11 |

The model's thread spent 1.3 to 1.4 ms in those runs, against 2.0 to 2.2. It is mostly the copy, which a GPU would
make by itself. A step with nothing to move costs the scheduler 0.09 ms with one request running and 0.16 ms with
256 (0.30 before they were passed over), and a worker 0.04 ms.

A wrong guess: that the Python calls for each block were the cost. Cutting them gained a tenth. A step touches each
request once, so its objects are probably out of the CPU's cache, and only touching fewer requests helped.

Gathering has a price. The last blocks of an answer are read a step after its request has ended, and a full cache
could reuse them first. So blocks are gathered only while a tenth of vLLM's cache is free. They are not gathered
under sliding windows, which let go of blocks, or beside other connectors, where such a read holds up the step.

## Against the bare API

Throughput is about what [it was](vllm.md#against-the-bare-api). In one run, offload and reload: 0.82 and 0.81 at
2 MiB, 0.78 and 0.84 at 512 KiB, 0.64 and 0.58 at 64 KiB, and 0.86 and 0.81 for eight such prefixes at once.

One prefix of 64 KiB slices is only 64 MiB, which the bare API moves in 28 ms. A trace of a 51 ms reload through the
connector showed 31 ms for the transfer. Before it came 9 ms for the match and two of vLLM's steps, and after it 4 ms
for the last piece's copy and 6 ms for vLLM to take the blocks in and finish. Smaller pieces shorten that copy, and
cost as much in operations:

| Blocks in a piece | 256 (kept) | 128 | 64 | 32 |
|---|---|---|---|---|
| Offload; reload, ms | 44; 48 | 44; 46 | 46; 48 | 47; 49 |

## At commit 136986c

The median and range of three runs of `benchmarks/vllm_first_token.py --model distilbert/distilgpt2 --blocks 30`, with vLLM 0.31 on an idle machine's CPUs.
A GPU computes far faster, so there the store saves less.

| A prompt of 961 tokens | Time to the first token, ms |
|---|---|
| Without the connector | 1,593 (1,530-1,911) |
| After a miss | 1,504 (1,469-1,634) |
| From the store | 79 (76-85) |
| From vLLM's own cache | 53 (53-62); 44 without the connector |
