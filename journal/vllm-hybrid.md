# Sliding windows in vLLM

vLLM turns its hybrid cache manager off for a connector that does not declare support, and then keeps
every layer's blocks for the whole context. A Gemma 3 model lost three quarters of its capacity (355,779
tokens became 87,360). With the manager on, each group of layers has its own table of blocks, and
a sliding group frees a block once it leaves the window.

Only the last option below was built. The counts are for 20 periods (see `adapters/vllm/layout.py`) of a model with five sliding groups to
one full one and a window of 3 blocks, as in `tests/engines/test_vllm_hybrid.py`.

| Option | Blocks of one group that a reload moves | Problem |
|---|---|---|
| One slice holds all groups | 120 | Reloads grow six times faster than they need to |
| Match the full group; plain keys for the rest | 35 | A window is scattered over all nodes, so one node away loses most hits |
| A short chain for each window | 35 | A match for each window: 125 for 1,000 blocks of gpt-oss |
| **One chain, the groups interleaved** | 35, measured | Every group's block is stored, and a gap ends the match |

The gap matters. If the store loses a system prompt that every replica holds locally, the blocks before
its window exist nowhere, so nobody could store them again, and no chat behind that prompt would ever
match. Such blocks are stored as a filler, which a worker recognises and treats as a miss. A prefix that
ends soon after a filler then costs a wasted reload; longer ones never touch it.

vLLM cannot resume in the middle of such a reload, where no window was loaded, so a miss restarts the
request from its local hit. A model with only sliding layers has a single group and looks like a plain one;
it needs the same rule.

Small random Gemma 3 and gpt-oss models report the same capacity with and without the connector (62,601
and 53,773 tokens), and a reload gives exactly the log-probabilities of a local hit.
