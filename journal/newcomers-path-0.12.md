# A newcomer's path through release 0.12

Each step was run once, from a fresh clone of commit 70c94007, on a busy machine without a GPU. Nothing needed mending.

| Step | Result |
|---|---|
| `scripts/setup`, and `scripts/demo` | The setup took 45 s. The demo ended with 0 violations after 2 faults |
| [Getting started](../docs/getting-started.md), with its commands taken from the page | vLLM 0.31 and the model were installed in 4 minutes. The first server computed all 613 tokens in 1.8 s. The second reloaded 576 of 612, and answered in 0.4 s |
| `scripts/build-wheel`, and that wheel in an empty environment outside the clone | `kvpact up`, the README's example and `kvpact status` worked. The example printed what its comment says |
| `pip install git+file://...`, likewise | The same, and `kvpact demo` ended with 0 violations |
| The manual's 12 Python examples, from the wheel, with 0, 2 and 4 of 4 blocks stored | All ran. Each match, and the router's question, found just the stored blocks. The one on naming calls raised the error that its comment announces |

The examples' free names, such as `compute` and `all_reduce_min`, were stand-ins, and the replica had one rank. The example with exact keys names its own two blocks, so it saw only a miss and full hits.
The router's example read a recipe that was written by hand, in SGLang's form. The model was downloaded before the servers started.

**Not run:** the README's `vllm serve`, which needs a GPU, and `scripts/test` in that clone.
