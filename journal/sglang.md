# The SGLang backend

## The problem

SGLang 1.0.1 gives a storage backend keys and host indices, and nothing else: no operation id, peer address or weight version. `experiments/sglang_file_backend.py` runs our race and weight scenarios against SGLang's own file backend, on 8 ranks. With two replicas writing at once, 1,003 of 1,024 pages came back with slices of both, and after a named weight update 8 of 8 old pages were served. The kvpact backend gives none of either.

## Pairing calls

Counting calls cannot work, because a rank skips its call when it sees a cancellation first. So calls are paired by kind and keys (`op_id=None`).

Pairing alone was not enough, as tracing the backup thread showed. It blocks in each call and has no barrier. A rank that skips A waits in B while its peers wait in A; both time out together, and they stay one call apart for as long as the queue is not empty. The matcher now lets a latecomer to a failed call wait only a quarter of the timeout. The test keeps the queue full after the skip, since an idle moment would hide the fault.

## Seeing weight updates

| Option | Outcome |
|---|---|
| Read SGLang's `weight_version` on each call | An update need not change it, and `/update_weight_version` changes it with no update |
| Switch on every cache flush | Misses an update with `flush_cache: false`, and a plain flush would end sharing |
| A plugin entry point | It would load into every SGLang process on the machine, and `SGLANG_PLUGINS` can turn it off |
| **Wrap the update methods and the controller's `reset` at attach** | Sees every update, named or not, failed or not. It rests on SGLang's internals, so other releases are refused |

Only the last was built; the others fell on reading the source.

Switching at the update is too early. Old pages can stay in the device and host pools and be backed up later, under the new name, to the whole fleet. So the backend is off from the start of an update until both pools are empty or the cache is flushed. With that check removed 2 tests fail; with the update methods unwrapped, 9 of 12.

The switch of generation happens at the next storage call, so the scheduler never waits for it.

## Names do not prove weights

The first release believed `--weight-version` and a list of twelve arguments. An independent check got pages of other bytes three ways: new weights under an old path and name, `/weights_checker` scrambling the weights, and a device layout chosen by an environment variable, which the host pool copies as it is. All three are one mistake: listing what matters, where the safe list is of what does not.

- **Weights.** Every byte is hashed, and the hash goes into the keys. In the generation's name it would rule out A, B, then A, since a name once left is refused, and it would take `kvpact retire ckpt-41` from the operator. It also made the private generations for unnamed, failed and dummy loads needless, and `--weight-version` optional. The price is one pass over the weights at every update and flush, on the scheduler's thread.
- **Whose weights.** A page depends on every rank, and with data-parallel attention on other groups' experts. Launches and updates reach all ranks in one step, so they gather over the whole server. A flush does not ("DP groups may diverge", says SGLang), and a gather there could deadlock. So a flush gathers within its group, and if that shows a change, the fingerprint is random.
- **Settings.** All 605 arguments count, less those listed as harmless; so do the variables, the model's configuration and each pool's plain attributes. A new argument can then cost sharing, but not an answer.
- **Image embeddings.** SGLang clears them at a flush, but an update with `flush_cache: false` on an empty cache would keep them. The adapter clears them when the fingerprint changes.

## Chains

SGLang asks about suffixes, and its writes follow no match. It can pass the pages before a call, so the adapter turns that on and matches the whole chain.

- A wrong guess: that those are the whole prefix, as SGLang's comment says. For a prefetch they leave out the pages of the last node that it holds, so no suffix would ever have matched. The adapter adds them.
- SGLang writes a page once, and never again while it holds it. If the store loses a system prompt that every server holds, no match gets past it, for good. Writing the prefix again needs SGLang's tree, which a storage thread may not touch. Starting a new chain at the suffix works only if reader and writer cut at the same page. So such pages get plain keys, and a reader whose prefix is missing looks those up: the first release's behaviour, until some server stores the prefix again.
- A read uses the keys that its own request's query found. One table for all requests would let a second query change the keys on some ranks between their reads.
- After a skipped call, calls with equal keys are in doubt and fail a few times. A cancelled prefetch is routine, and made the next requests miss their system prompt: four tests showed it. Calls are now paired by request too. Writes carry no request, and at first a skipped one failed its next repeats too. They are now labelled by the last write that succeeded, which every rank took part in. Should the ranks ever remember different ones, four failures in a row make them all forget.

## Names and waits, checked again

Since calls are paired by name alone, a label says which request last entered SGLang's tree. Reading the
scheduler showed two faults in the first such labels:

- SGLang retries a prefetch under the same handle. The retry had its first attempt's name, so it always
  missed. The label now has the retry's number from SGLang's request, which the schedulers keep in lock step.
- A write's label still named the last good write, and a count of failures on each rank made it forget that.
  Pages are only written again after a request has computed them, so both are gone.

Of vLLM's waits, SGLang has one. Its query starts when the request is queued, reads go straight into the host
pool, and a backup holds its pages until it is done. But one thread makes all queries, so a paused node held
every request for the executor's own timeout. Queries and reads now have deadlines. The storage threads cannot
time the model, so a token's cost is SGLang's own `prefetch_timeout_per_ki_token`.

A rank that made no call during some generations once skipped them. After two returns to a name, the ranks
then disagreed on a match, and the next prefetch missed. Each rank now makes every switch.

## Equal slices

Latent attention is one shard, and with fewer key-value heads than ranks, neighbours share one. That rule is read from SGLang's usual layers and a model may differ, but the ranks' checksums must agree at every write, so a wrong rule costs failed backups. On 4 ranks the node takes 1, 1, 2 and 4 slices a page for latent attention and for 1, 2 and 8 heads.

## Cost

In the first release `benchmarks/sglang_adapter.py` had 24 cases; the table gives their median and range. All runs shared the machine with other work (load average 30 to 370 on 32 cores), so only large differences mean anything.

| Run | Share of the bare API's blocks/s | Extra CPU a call |
|---|---|---|
| First version | 0.78 (0.56-1.35) | 163 µs |
| Slots read through NumPy | 0.78 (0.57-1.25) | 135 µs |
| The same again | 0.76 (0.60-1.00) | 184 µs |
| The executor no longer wakes the rank to name a paired call | 0.72 (0.56-0.87) | 125 µs |

- The first guess was the conversion of indices to slots. Beside a thread that spins in Python, `(indices[::n] // n).tolist()` takes 5,070 µs, because torch drops the GIL; slicing the tensor alone takes 142 µs, and slicing its NumPy view 75 µs. The backend uses the view, but the whole call barely moved.
- Each call without an id woke the rank twice. One wake-up is gone, but the saving is within the noise of these runs.
- The worst gap left is the pairing round. The bare API with `op_id=None` reached 0.83 and 0.86 of its rate with ids, and 0.83 over SGLang's pool. Reads could start before their call is paired; that was not tried.

### With `match`

The target was 0.9 of the bare API. Commit 9bfba8a on an idle 32-core AMD EPYC VM: `python benchmarks/sglang_adapter.py --repeats 3` in `.venv-sglang`, medians of three runs. 8 ranks and one node make one call at a time, and a call is a match and then an offload or a reload. Shares are of the bare API with ids under the same scheduler.

| Slice | Pages a call | Bare API, blocks/s: offload / reload | Bare API without ids | Backend | Backend, scheduler spinning in Python |
|---|---|---|---|---|---|
| 4 KiB | 1 | 234 / 259 | 0.75 / 0.73 | 0.73 / 0.71 | 0.89 / 0.87 |
| 4 KiB | 128 | 18,798 / 10,873 | 0.68 / 1.30 | 0.67 / 1.39 | 0.85 / 0.84 |
| 64 KiB | 128 | 10,466 / 11,630 | 0.83 / 0.87 | 0.85 / 0.84 | 0.85 / 0.89 |
| 2 MiB | 16 | 661 / 688 | 0.90 / 0.93 | 0.95 / 0.93 | 0.92 / 0.93 |

It is met at 2 MiB, about a real model's page, and missed below. The bare API without ids is within 0.05 of the backend nearly everywhere, so the gap is the pairing round, which each call now pays twice. The share above 1 is no gain: the bare reload was slow in that one case in all three runs, and the cause was not found.

Two ways to real ids were considered and not built. Counting SGLang's queued operations would serve reads, but a backup can be missing on one rank, and a count that drifts fails every call from then on. Counting agreed matches drifts too, if one rank sees a match as undecided. Starting a read's I/O before it is paired has neither fault, and belongs in the executor.

## Left out

Pipeline and context parallelism are refused: their ranks make the same call at different times, and that could not be tested without a whole server.
