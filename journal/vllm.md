# The vLLM connector

Written from the sources of vLLM 0.31.0 and 0.36.0. Figures are from 32-core AMD EPYC VMs, idle for the
table of ratios and loaded with other work for the rest. Sliding windows have
[their own entry](vllm-hybrid.md), and so has [the time to the first token](vllm-first-token.md), which
moved matches and reloads out of the engine's steps.

## Who admits work

Each worker could manage its own pool. But completions reach ranks at different moments, so one
rank would drop an offload that the others accept, and they would wait out `peer_timeout_s`. The
scheduler is the one place that all ranks obey, so it hands out ids and slots, and frees a slot when
every rank has reported. Workers only carry out plans. (Later they took over the slots of reloads.) The alternative was not built.

## Through the pool, not into the cache

On the CPU, `HostPool.wrap` could have let the executor use vLLM's cache directly. That does not
carry over to a GPU, and blocks would have to be held until a verdict: a paused store would then pin
cache memory, and `reset_prefix_cache` fails while any block is held. With a copy, an offload needs
its block for no longer than the step that fills it, and a reload can be given up at any time. The
price is the copy.

## Hearing of new weights

This was the first design. Its private generations gave way to [a fingerprint](engine-identity.md).

vLLM passes no weight version to a connector, and `reset_prefix_cache()` by default does not reach
it. So the documented `reset_cache` hook alone would serve old blocks after the most common update.

| Option | Outcome |
|---|---|
| `reset_cache` only | Planted as a bug: the test with a plain reset fails |
| Also wrap the cache manager's reset | Misses an update with no reset; planted, and that test fails |
| Also wrap the methods that load weights | Kept. Three wrappers, in `hooks.py` |
| Fingerprint the weights every step | Not built: a sample can miss a change, and reading it stalls a GPU |
| Refuse servers that can update weights | Not built: `collective_rpc` is always there |

A private generation is not enough when requests keep running through an update: their old blocks
would be offloaded under the new name, and then shared once it is a public one. Hence the `mixed`
state, in which the store is left alone until vLLM's cache has been empty.

The name comes from vLLM's own `update_weight_version`, which trainers already call. It is opt-in,
because two jobs that both count from 1 would share wrong blocks. The first draft ignored an update
that followed a name with no step in between; naming now takes the workers' update flags at once.

Adapters have the same problem with no signal at all: the hash covers a path, and the files can
change. Hashing the files in the scheduler would race with the workers' own read. So adapter
requests stay out of the store unless the user says that adapters never change.

## The worst gap: the copy

The first version indexed the cache as bytes. `benchmarks/vllm_adapter.py` showed it at 17% of the
bare API's offload rate at 2 MiB (319 against 1,843 blocks/s) and 29% of its reload rate (606
against 2,082). The guess had been that Python calls for each layer would dominate; the cause was
that torch indexes element by element. `experiments/vllm_copy.py`, in GB/s out of and into the cache:

| Copy | 16 x 2 MiB | 512 x 64 KiB |
|---|---|---|
| Indexing bytes, a layer at a time | 1.5, 1.8 | 0.8, 1.0 |
| Indexing bytes, all layers (the first version) | 0.8, 1.7 | 0.5, 0.8 |
| `index_select` and `index_copy_` on bytes | 6.5, 1.2 | 2.3, 0.7 |
| **`index_select` and indexing on 8-byte words** | 7.6, 5.6 | 2.2, 1.3 |
| `copy_`, a block at a time | 7.1, 7.7 | 1.9, 2.6 |

A block at a time is the fastest into the cache. It lost because 0.36 on a GPU gives each layer its
own storage, which would make it one kernel launch for each block and layer, and a separate GPU path
could not be tested here.

Next was the cost to a worker's step with 256 requests decoding: 4.1 ms at first and 2.3 to 2.5 ms
with the new copy, for about 17 one-block offloads. Joining them into one operation gave 1.7 ms; later
runs under more load gave 2.2 and 3.8 ms, so that gain is within the noise of this machine.

## Against the bare API

The target was 0.9, and it is not met. A trace of one prefix showed three causes:

- A worker copied all of a step's offloads before it submitted any. Each piece now leaves as soon as it
  is copied.
- Indexing into the cache ran at 5.8 GB/s for 2 MiB slices and 1.7 for 64 KiB. Viewing it as
  `complex128`, a 16-byte word, gave 9.9 and 4.9. NumPy with each row as one element gave 13.7 and 6.6,
  and lost because the GPU's path would then be one that no test runs.
- A piece had 32 MiB, so a 64 MiB prefix hardly overlapped its copies. The guess was that smaller is
  better, but each operation has its cost, and 4 MiB was the worst size tried.

`benchmarks/vllm_adapter.py --rounds 7`, connector over bare API, offload and reload, medians of three
runs. Both sides now match first.

| Prefixes at once | aed237f | Pieces of 8 MiB (8354d4b) | **16 MiB** |
|---|---|---|---|
| 1 of 256 x 2 MiB | 0.65, 0.64 | 0.86, 0.80 | 0.86, 0.84 |
| 1 of 1,024 x 512 KiB | | 0.79, 0.83 | 0.81, 0.83 |
| 1 of 1,024 x 64 KiB | 0.66, 0.50 | 0.65, 0.61 | 0.65, 0.65 |
| 8 of 1,024 x 64 KiB | | 0.82, 0.78 | 0.84, 0.87 |

The reload's ratio rose mostly because the bare API's reload of one long run was slower: at 2 MiB the
connector reloaded 1,273 blocks a second, and aed237f's 1,340 on another VM of the same kind. For one
small prefix, much of what is left comes before the first byte moves: vLLM's allocation, and the steps
that carry a match to a worker and back, each with a sleep of 1 ms.

The connector's share of a scheduler step with 256 requests decoding doubled, from 0.48 to 0.94 ms of
about 9. No one call dominates; placing each new block is a fifth of it.

## Where a match's result lives

The executors are in the workers, and keys are planned in the scheduler. Keeping each chain in the workers
would send fewer bytes, but a reload could then reach a rank before its own completion of the match.
So rank 0 sends the keys and the chain's end to the scheduler, and the workers keep no chains. A failed
match needs no keys, so any rank's report of it lets the request go on. The alternative was not built.

## What the tests taught

- Six bugs were planted. Five were caught. Copying a reload that had been given up was not, because
  under every fault tried the late verdict was a miss. A test now holds back a real hit until the
  blocks have a new owner, and catches it.
- `cached_tokens` in a reply is set at lookup and not corrected when a load fails, so it cannot show
  a damaged slice. The test takes the lost length from vLLM's log, and compares log-probabilities
  with a local hit of exactly the remaining length.
- With `ngram` speculation a reload and a local hit differed slightly. Numba had raised the
  OpenMP thread count from 1 to 32 in the server that had already speculated, which changes the order
  of sums. With `NUMBA_NUM_THREADS=1` they are equal.
- `Request.skip_reading_prefix_cache` is gone in 0.36, which the run under that scheduler found.
