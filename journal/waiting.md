# A decoder that waits for its prefill

A prefill server answers when it has the first token, and its blocks are stored some milliseconds or seconds later. The decoder matched once, on arrival.
With two real vLLM 0.31 servers (pythia-70m, CPUs, 16 clients, a flooded store), it got the whole prompt in 27 and 38 requests of 100. With `kv_transfer_params`
it is 100 and 100. On idle servers with a large pool the old code won the race nearly always (390 of 400 blocks), so a test without load shows nothing.

## How a match waits

| Option | Verdict |
|---|---|
| The nodes keep a watch, and say when the block comes | Not built. It needs a message that 0.9 lacks, and state that follows restarts and handovers. Valkey would have to be polled all the same |
| Walk the whole chain again and again | Not built. A walk asks up to eight nodes and counts as a use of the blocks |
| The adapter matches again | Not built. Every attempt is an agreed operation, and other engines would each need their own |
| **Peek at the first missing block, and walk when it is there** | One rule for nodes and Valkey, and nothing to lose in a fault |

Two parts took an operation's age for trouble. The leader counted waiting matches as a queue, and on a busy core began to refuse requests. The agreement took one for an
operation that a slow link held up, and ended the epoch. Each has a test in `tests/simulated/test_waits.py` that fails without its fix.

At first the last walk was an ordinary one. In 4 of 160 simulated runs it made the match up to 0.6 s late. It now gets 0.1 s, and then the better of the last two walks counts.

`python -m benchmarks.waiting`, on four cores of a busy machine. Each cell has the executor's share of a core, and the median time from `stored` to the end of one more
match that has waited for 0.2 to 0.3 s. The others wait for chains that never come.

| Change | No others | 100 | 1,000 |
|---|---|---|---|
| A budget of 4,000 questions a second | 8%, 10 ms | 39%, 35 ms | 52%, 740 ms |
| Looks fall on one grid, and go 32 at a time | 7%, 14 ms | 19%, 14 ms | 34%, 959 ms |
| Young waits go first (two runs) | 7%, 17 and 11 ms | 20 and 18%, 16 and 12 ms | 35 and 34%, 46 and 56 ms (at worst 724) |

A plain match took 1.9 to 3.5 ms in every row. I had guessed that the budget would cost a tenth of a core, and it cost half. Much of that was waking up for each single look.

## Keeping the blocks until they are read

There are two places to lose them. A finished request's blocks are free in vLLM, so a full prefill server reused them before they were sent. Such a request now holds its blocks until
then. In the store, retention cannot be released, since two requests may retain one block. A time that covers the longest queue would use up the room for retention.
So it is 15 s, and a server renews it while the request waits there.

## What the proxies send

Read in vLLM's repository: `toy_proxy_server.py`, `disagg_proxy_demo.py`, `disagg_proxy_multiturn.py` and `mooncake_connector_proxy.py`.

- All replace the client's `kv_transfer_params` for the prefill. A tenant given there would be lost, so terms go in `vllm_xargs`.
- One drops a prefill server whose answer has none. So there is always an answer, which may promise no blocks.
- One calls both servers at once. So a bare `do_remote_prefill` must be enough.

The answer names the last block by a digest. Otherwise two pools that differ in one setting would make every request wait for 10 s.
Inside a `MultiConnector`, two connectors that return the same field stop the engine, so there kvpact returns none.
