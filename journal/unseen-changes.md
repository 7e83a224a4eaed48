# Code and weights that change unseen

[K1180](bugs/K1180-other-code-or-weights-share-blocks.md) had two halves. Both were caveats of the manual, and both let one server's blocks give wrong answers on all the others.
The times below are CPU time on one core of a shared machine, with vLLM 0.31.0 for CPUs. Nothing has run on a GPU.

## Code

| Option | Verdict |
|---|---|
| Hash every installed library | Two images that differ in any library, such as their web server, would share nothing |
| Hash the modules that are loaded | Servers with different harmless options load different ones. And a kernel may be imported at its first use |
| Trust a file whose size and date fit its installer's record | A file that is copied into an image keeps its old date, and a fix of one character keeps its size |
| Compare every library's code with its installer's record, and count only the files that differ | Chosen. A library that is as it was installed adds nothing. It took 1.4 s for 219 libraries |
| Hash the engine's own code whole | It took 1.2 s. Kept only for an engine that has no record, as in a source tree: see below |

The first run of that check found three edited files, which our own installer patches in vLLM.

A compiled file of over 16 MiB is compared by its size alone, since a GPU's libraries have gigabytes of them. Nor do the versions of the engine's own libraries count.

Code that imports a computed name may import anything. So all that is importable then counts: every library's release, and every module on the path.
My first form took 20 s, because it parsed Python's own `test` package, which is not among the standard library's names.

I first hashed every engine whole, since another build of one version has a record that fits. That changed every fingerprint: nothing that 0.12's servers had stored would hit, and a prefill server and its decoders could not be upgraded one by one.
So an install with no edits keeps 0.12's fingerprint, and another build stays open as [K1329](bugs/K1329-another-build-of-the-engine.md).

**Cost.** About 1.4 s at each worker's start. A server with an edit, a computed import or an engine in a source tree starts with an empty cache once.

## Weights

A trainer can write an engine's tensors through shared memory, and call nothing. Measured with SmolLM2-135M in bfloat16, where one token's step took 56 ms:

| Option | Result |
|---|---|
| Tensors' version counters | No use. A write through `.data` or through NumPy left the counter as it was, and a tensor that is made in inference mode has none |
| Hash all weights before each offload | Exact, but 42 ms, or three quarters of a step. A step of decoding is bound by one read of the weights, so no faster hash helps much on any device |
| Compare 256 elements of each of 32 matrices | 0.36 ms in a step that offloads. It found 20 of 20 updates that changed one element in a hundred, and 20 of 20 at one in a thousand |

I chose the sample. It stops what really happens, which is an update of a whole model. vLLM then hashes its weights again, and SGLang stores nothing until a flush.
The sample is copied with the step's blocks and compared in the transfer thread, so the step does not wait for the device.

It can miss a write of a few tensors, which stays open as [K1325](bugs/K1325-write-of-a-few-tensors.md). A write from another process leaves no trace but its bytes, so only reading them all could find every one.
One full check could cover many offloads if they waited for it in the pool. That would delay every decoder that waits for a prefill, and I could not measure it on a GPU.
Reloads are not checked: until its first offload, the server reads the old weights' blocks, as it does from its own cache.

The manual also said that SGLang's adapter files can change unseen. By its source they cannot matter: a launch-time adapter is hashed in memory, and one that is read again gets a random id.
