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

That list of places was itself the old mistake, of listing what matters. SGLang's Quark scheme moves MXFP4
experts out of the parameters, and a server got 32 of 32 pages of other experts.

| Option | Outcome |
|---|---|
| Add that place to the list | Not built: the next kernel has another |
| Note each parameter as it is created, and miss those that go | Not built: both engines load the model before they import an adapter |
| Take tensors with names like weights | Not built: a list of what matters again |
| **Take every tensor that a layer leads to, less known scratch** | Kept, in `tensors.py` |

Two checks cover what no search finds. A weight whose memory was freed shares nothing, and so does a
layer that shows less than one bit for each weight that its shape declares.

The price is that unknown scratch ends sharing. vLLM 0.36's layers and models give over 200 names to
empty or zeroed tensors, such as `out` and `prev`, and the list has only the common ones. It was tried on
the CPU models of the tests and on no GPU, so an operator can add to it.

"Every rank of the replica" was another wrong guess. Data-parallel engines divide a model's experts, so a block
depends on weights in other replicas. They compare fingerprints at launch, when all are in step. Later
an exchange could deadlock, or use a peer's stale value, so the first update or reset ends sharing for
such models. On the CPU two such engines started and agreed, but vLLM could not run their forward pass.

## In the keys, not in the generation

The first plan was a generation named after the fingerprint. But weights come back (a rollback, or a
checker that zeroes and restores them), and a name once left is refused. With the fingerprint in each
key nothing is switched, no private name is needed, and `kvpact retire` still takes the user's name.

For the same reason both adapters return to an earlier name with `same_weights=True`, always. Comparing the
fingerprint with the one that the name had before was considered. But a trainer may name the version before
it loads the weights, and the new fingerprint is not known until the next step. The keys make that
comparison by themselves: other weights under an old name find none of its blocks.

## A reset of the external cache

vLLM's `reset_external=true` reported success and changed nothing. Returning failure was one option, but
trainers call it after every update, and a pause or a sleep raises if it fails. Retiring the generation would
take the fleet's cache from one server's endpoint. So the server salts its keys until it has other weights,
as SGLang's backend does. A pause and a sleep make the same call by default, only in case the weights change.
They are told apart, or one pause would end sharing.

The first version kept the salt if no fingerprint had been taken yet. A real server showed what that costs:
a trainer's launch, load and reset then shared nothing.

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
An image tag, a loopback address and the page count of SGLang's HND pool were three more. A digest cannot say
which setting differs, and a node keeps only 200 characters of a layout, so each server writes its list to a
file. It is not logged, since a variable may hold a secret. Options that only change rounding, such as compilation, are
called harmless, because the mix of a batch changes rounding too.
