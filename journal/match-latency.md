# Where a match's time goes

**Partly replaced.** Stripes are gone, and a walk now asks the nodes of two groups (`width.md`). The figures are from before that.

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
