# Running the whole fleet

The figures are in [docs/scale.md](../docs/scale.md). This is what was expected, and what was found.

## Guesses

| Expected | Found |
|---|---|
| Short operations would saturate 48 nodes at peak, since a frame is one rank's blocks of one operation for one node | They do not. Requests of 24 blocks cost a node 0.59 cores and those of 300 cost 0.39 (with larger slices). A busier loop handles more frames a turn, so four times the load took under twice the CPU |
| 92,160 handshakes would outlast the 0.5 s timeout and feed on themselves | A node accepts its 1,920 in 0.15 s of CPU. After a restart 6% of replica and node pairs timed out, and all recovered through the ramp |
| The node's deciding thread would be the limit | It is, between 4x and 6x peak. The aim was 2x, and it was not removed |
| One machine would predict the fleet | Only with cores to spare. See below |

One node on a core of its own, sent frames as small as one of 48 gets (`--store-nodes 1 --replicas 3
--request-blocks 6`), stored everything at 6x its share and 79% at 9x, though the machine was busier
by then. With 1,920 links and tunnels, the real one broke sooner.

## Starved nodes

On one machine, a node gets the same share of the CPU as each of hundreds of executors. It then
misses the timeout, every rank drops its link and dials again, and dialling costs more than the
work did. With 384 ranks on about 4.5 cores, 0.2% of offloads were stored for a whole minute. With
the nodes on separate cores, and the ranks short of them, 88% were. On separate machines, overload
at 6x kept 92%. The timeout was left alone, since it is what makes a paused node's blocks miss fast.

## A lost publish

The starved run also broke promise 2 three times. An offload was agreed `stored` after 3.6 s, and
its blocks were absent 45 s later. An executor dropped a verdict if it had no link to the node at
that moment, so the write expired unpublished. That this was the cause is inferred from the history;
`tests/faults/test_stored_blocks_last.py` reproduces the loss. The first fix kept up to 64 verdicts
for each node, and sent them when the node next answered.

That still lost a verdict which was already in a socket when the link was reset. So verdicts are now
[kept until the node acknowledges them](offload-life.md). The starved run was not repeated.

## The harness

Stopping a run read every process of the machine once for each child. With 512 ranks, an interrupted
run was still going over 40 s later. It now scans once.

## Not run

Of 240 machines asked for, 212 started, so 1,000 were not tried.
