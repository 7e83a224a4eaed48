# A node with 15,000 links, and a rank among 1,000 nodes

## The problem

Several costs grew with a node's links, and a rank took its own shortages for its nodes' faults. `python -m benchmarks.many_links` and
`python -m benchmarks.many_nodes` show both. The figures are from four cores of a shared machine, which the ranks
and the node compete for.

| With 14,904 links, and 1,280 walks a second | 0.9, two runs | Now, three runs | Target |
|---|---|---|---|
| The idle loop's longest turn | 54-55 ms | 1.8-3.5 ms | 10 ms |
| Its full share after a restart | 7.0 s, and over 10 | 4.4-4.5 s | 5 s |
| Relapses | 431 and 2,067 | 0 | 0 |
| Walks answered in the worst second, over the usual | 0.7, while out of use | 1.22-1.31 | 1.1: **missed** |
| Messages and handshakes, likewise | 2.8-3.2 | 2.9-3.1 | 1.1: **missed** |
| 20,000 walks a second of 24 blocks: turned away | 0 | 10-32% | |
| Of 512 blocks | 0, but only 8,000 a second got through | 89-91% | |
| Times taken for sick in those floods | 0 | 0 | 0 |

No walk is sent twice, so the 1.22 is probably answers that bunch behind handshakes. That was not traced.
The floods show that a node now says that it is overloaded. They do not show that this was needed: the benchmark's ranks are short of
cores themselves, which makes them patient, and 0.9 was not taken for sick either.

| Among 1,000 nodes | 0.9 | Now |
|---|---|---|
| An offload to four new nodes, where one takes 32-36 ms | 149 ms | 35 ms |
| With 256 descriptors: visits that fail, of 1,200 | 784 | 0 |
| Nodes blamed | 492 | 0 |

## The changes

**Idle links that close are forgotten.** Each used to be dialled at once, so a restart met the whole fleet, twice, and every replica took the
node for sick. Small stores still dial at once, since `wait_ready` and `stats()` speak of all their nodes. The messages remain: a rank's
first request needs a handshake and an `Identify`. To spread those thinly enough would take far longer than the 5 s.

**Links are checked 128 at a tick.** The other way was to keep a set of the links that owe something. But half a frame's head puts a link into that
state with no call to Python, and a forgotten case would leak space. With 15,000 links, a stalled one is now found some seconds later.

**The collector takes small steps.** Its middle generation held 200,000 objects, and now 8,000. A closed link leaves no cycle, so links that come
and go no longer bring on a collection of the whole heap. That still comes after two million objects of growth. Its gain was not measured by itself.

**A node that is behind turns walks away.** The sign is 0.3 s of turns that each fill epoll's batch. It answers with `jammed`, which 0.9 knows.
A `Busy` to every link would itself take a tenth of a second or more. For short walks the refusal saves little, since system calls are half
the cost, and at the edge of the node's capacity it sheds walks that 0.9 answered late.

**An offload dials all its nodes at once,** though it still claims them in order.

**A dial that fails for lack of descriptors, ports or memory** closes eight idle links and tries again. The first version still blamed
81 nodes: with no secret, a handshake needs a second descriptor, to ask the kernel whose the other end is.

`MAX_REPLICAS` is 4,096 and `MAX_WAITERS` 16,384, for 2,000 replicas of 8 ranks. Those are computed, and no run has reached them.
