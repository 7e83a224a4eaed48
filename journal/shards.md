# Sharing among replicas of different sizes

The store already knew a block as numbered slices of one write, and an executor already moved several ranks' slices in one request. So `shards=` only cuts a rank's
pool into one pool for each shard. Nodes, Valkey and the agreement did not change, and "every shard from one write" is the old check of stamps.

## The weights' fingerprint

The hard part was the key. It has a hash of each rank's tensors, which differs with the number of ranks.

| Option | Verdict |
|---|---|
| Trust the generation's name, or hash the checkpoint's files | It gives up what the fingerprint is for: weights that change after loading |
| Gather each tensor on one rank | Ranks take their fingerprints at different steps, so they cannot make a collective call |
| **Hash each divided tensor in as many pieces as the model has heads** | Each rank hashes its own, and the scheduler takes the union |

The pieces' bounds are rounded down, so an inner size need not be a multiple of the heads. A wrong guess about a layer costs sharing and no answer. Kernels repack quantized
weights and experts in ways that no test here can run, so those are refused.

On pythia-70m in float32, a reload from the other size moved the five likeliest log-probabilities by 0.0007 and 0.0034. Computing the prompt at the other size moved them by 0.0012 and 0.0035.
With the heads reversed on purpose it was 1.14. Small random models were within 0.000002 in both directions: Gemma 3 with sliding windows and two key-value heads on four ranks
and one, and Llama in two pipeline stages of two ranks and of one.

## Why it is a setting

The names of 0.9's blocks include the number of ranks and `max_model_len`. To leave either out by default would hide those blocks, and part old servers from new ones during an upgrade.
To use both names would double every write. To choose by what the store holds would make a server's identity depend on the moment at which it starts.
So `share_across` asks for it. The length is replaced by the model's default, and not left out, so such a server also shares with all that never set a length.

`longrope` picks other factors once the length exceeds the original one, which changes every block. So the length is ignored only for kinds of rope that are known not to depend on it.
