# Where a match's time goes

**Partly replaced.** Stripes are gone, and a walk now asks the nodes of two groups (`width.md`). The figures are from before that, but for
[the last section](#rounds-questions-and-calls-with-groups-of-four).

**Chosen:** fewer questions. The 3 ms target is missed, and executors still sleep between hops.

## The problem

A match of 240 blocks on 8 ranks took 5.1 ms, from the first rank's submit to the last rank's report. We
had blamed the agreement round. So we stamped each step in every process, on an idle 32-core VM with 48
nodes. The stamps add about 0.3 ms. Medians of 350 matches, in ms from the first submit:

| Step has ended | b3d712a | 7fdfdf6 |
|---|---|---|
| The last scheduler has submitted | 0.9 | 0.8 |
| The walker has put its questions | 1.5 (14 of them) | 1.2 (4) |
| It has all answers | 3.3 | 2.3 |
| The leader has every vote | 3.6 | 2.5 |
| The last follower holds the entry | 4.3 | 3.1 |
| The last executor knows that a majority does | 5.0 | 3.8 |
| The last scheduler has its completion | 5.6 | 4.3 |

Ten of the 14 questions were about the stripes of a 10-block prompt that nobody reloaded. Every message
to a sleeping process costs its sender 50 to 80 µs, and arrives in cold caches.

## Options

`python -m benchmarks.chains match --ranks 8`, three runs each, alternating with the row above.

| | Median, ms | |
|---|---|---|
| As it was | 5.1 | |
| **Ask about stripes only if the replica reloads the prompt** | 3.9 (3.6-4.2), and later 4.2 (4.0-4.7) | Such a prompt is also no longer spread |
| Poll for 2 ms in place of sleeping, while an operation is open | 7.7 (6.6-7.7) | The kernel queues a woken process behind the one that polls |
| The same, yielding the core at each poll (`experiments/agreement/spin-while-open.patch`) | 3.5 (3.2-3.6) | Still over 3 ms, and each rank burns a core for as long as anything is open |

Not built:

- **Remember that the stripes were there.** A node that pauses would then cut the prompt for every
  request, until it is known to be sick.
- **Report on receipt of the entry**, which saves 0.7 ms. Two ranks could report a match and die, and the
  others then seal the log without it.
- **Let the leader walk**, which saves 0.2 ms. Under load the leader is already the busiest rank.

At 251718f, on another idle VM, three runs gave 3.09 to 3.20 ms, and two ranks 3.11.

With no walk at all, the other steps come to 2.8 ms.

## Rounds, questions and calls with groups of four

`python -m benchmarks.chains.model cost` counts them on 48 nodes. Calls are Python's, with each step of
a generator, in the walk and in all nodes' indexes. They leave out the links, which cost the same for each question.
Each cell has 4b10905's walk, and then today's. Stored parts are up to three blocks longer than named.

| The chain's blocks | Rounds | Questions | Walker's calls | Nodes' calls |
|---|---|---|---|---|
| 16 new | 1; 1 | 2; 2 | 226; 99 | 28; 30 |
| 8 stored, 8 new | 2; 1 | 5.5; 3.5 | 389; 116 | 111; 90 |
| 300 new | 1; 1 | 8; 8 | 925; 123 | 112; 120 |
| 200 stored, 100 new | 2; 1 | 10; 8 | 985; 143 | 379; 271 |
| Short prompt, 300 new | 2.9; 1 | 16.9; 10.8 | 1,646; 209 | 337; 266 |
| Short prompt, 200 stored, 100 new | 3; 2 | 18.9; 16.8 | 1,614; 265 | 602; 509 |
| Long prompt, 300 new | 2.9; 1 | 19.5; 19.3 | 2,091; 272 | 841; 722 |
| Long prompt, 200 stored, 100 new | 3; 1 | 21.8; 19.4 | 2,095; 286 | 1,119; 881 |

The floor is one round. In questions it is 2 for one piece, and 8 for each longer run: a writer may have put any
lane at either home, and a new run must know which of its eight nodes are slow or silent. A viral
prompt's spare copy adds one for each of its lanes.

| Change | What it saves |
|---|---|
| Look for a narrow run's successor only behind blocks that were restored from a data directory, or on Valkey | A round and two questions for every returning chain |
| A rank remembers shared fork points, and asks ahead | One round for the run after a prompt, and one for the spare copy |
| Lanes of a known prompt's run that begin after the first missing block are not asked | Six questions for a new chat behind a short prompt |
| Answers are added up once a round, and not after each | Most of the walker's calls |
| A node no longer splits the first lane's segment at every piece | A fifth to a quarter of the nodes' calls for a returning chain |

The first change has a price. If a node has lost a fork point, the next chat that comes back finds only the prompt.
Its walk and one more make the fork point again.

An answer that was asked for ahead counts only if the fork point is confirmed. Otherwise a rank could add to a run
that other ranks no longer find. `test_placing.py` fails without that rule.

Not built:

- **Ask the second home's other lanes only when needed.** A new chain would ask 5 nodes, not 8, but
  every returning chain, and every one that chose the second home, would take a second round.
- **Skip a short prompt's other lanes for returning chats too.** That saves a round and six questions.
  But a writer that stored only a later part of its chain in the prompt's run would not be found.
