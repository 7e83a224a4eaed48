# Which engines may share blocks

Both adapters first trusted the model's path, a name from the user, and a list of the settings that
seemed to matter. Independent checks got wrong blocks from each: new weights copied over an old path,
two cache layouts of the same shape, vLLM's weight checker zeroing the model through a method that we
did not wrap. And the defence against updates, a private generation after every reset, ended sharing
even when nothing had changed. The shared code is in `adapters/fingerprint.py` and `identity.py`.

## Reading the weights

| Option | Outcome |
|---|---|
| Hash the checkpoint's files | Not built: a trainer's update has no file, and the file can change after the load |
| Sample each tensor | Not built: vLLM 0.36 has sparse updates, which a sample misses |
| vLLM's own `compute_weight_checksums` | Not in 0.31 or SGLang, and it skips buffers, where the cache's scales are |
| A reduction on the device | Not built: faster on a GPU, but there was none to test it on |
| **XXH3-128 of every byte, 16 MiB at a time** | Kept: 24.7 GB/s on one core from host memory |

A rank of a 70B model on 8 ranks holds 17.5 GB, so the hash takes 0.7 s, plus a copy from the device
that was not measured. Weights are trusted input, so the hash need not be cryptographic.

"Every parameter" was a wrong guess for "every weight". vLLM's CPU kernels replace a layer's weight by
an empty tensor, and Triton's MXFP4 kernels keep gpt-oss's experts in dataclasses; `vllm/model.py`
reaches both, tested with stand-ins. Whatever cannot be read gives a random fingerprint.

"Every rank of the replica" was another. Data-parallel engines divide a model's experts, so a block
depends on weights in other replicas. They compare fingerprints at launch, when all are in step. Later
an exchange could deadlock, or use a peer's stale value, so the first update or reset ends sharing for
such models. On the CPU two such engines started and agreed, but vLLM could not run their forward pass.

## In the keys, not in the generation

The first plan was a generation named after the fingerprint. But weights come back (a rollback, or a
checker that zeroes and restores them), and a name once left is refused. With the fingerprint in each
key nothing is switched, no private name is needed, and `kvpact retire` still takes the user's name.

## When to read them again

A sign of an update only puts the fingerprint in doubt. So a false alarm costs one hash, and the signs
can be broad: in vLLM, every reset and every `collective_rpc` that is not known to be read-only. The
old list of updating methods had missed one, and could never cover a worker extension. The hash waits
for a step that computes or admits something, since a sleeping engine's weights are unmapped.

The scheduler plans on while in doubt, and a worker refuses a plan made for weights that it has not had
all along. That covers A, B, A within the two steps that vLLM keeps in flight. Of eight planted bugs, the
removal of that refusal was one of two that passed every test; each now fails one.

Clearing vLLM's prefix cache after a change was not enough: image embeddings of the old weights stayed
in its encoder cache and fed new blocks. Both are cleared together, in a step that computes nothing.

## Settings

Everything counts unless it is listed as harmless: 327 values in vLLM 0.36, 273 in 0.31, and its
environment variables. The risk turns from a wrong answer to lost sharing. It showed twice while writing
the list, as settings that vLLM derives from harmless ones (`enable_jit_warmup` from `enforce_eager`).
Each worker therefore logs the digest. Options that only change rounding, such as compilation, are
called harmless, because the mix of a batch changes rounding too.
