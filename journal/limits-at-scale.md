# Limits that only a fleet showed

Each was a cost that is harmless once, and that every executor or every node paid at the same time. [fleet-0.10.md](fleet-0.10.md) has the runs.

## After a lost rack, every question went to three nodes (K600)

A node that may lack blocks with two copies says that it is *refilling*, and a walk then asks two more nodes. After a rack was evicted, every node
had inherited a few ranges, and so said that of all its ranges. Nearly every walk ends in a miss, and copies yield to other work, so on full links it did not end.
A question went from 20 ms to 75-97, while a turn on the same links went from 23 to 30-36.

| Option | Verdict |
|---|---|
| **Say it only for ranges with a new owner, or with a source that the node has never asked** | In a store of 192 nodes that is under a third of them |
| **Ask both seconds at once** | Two round trips in place of three, for one question more when the first has the block |
| Ask the seconds only for tenants that use two copies | A match does not say whether its blocks have two |
| Give the repair more of the link | It would take that from offloads, just when a rack's share is missing |

With the first two, the median question took 24-27 ms after the loss. They were not timed apart, and that run lost one rack of twelve, not one of six.
The simulation's planted bugs still show that a walk which is not sent on misses blocks.

## A store that had grown cost a third round (K601)

A walk also asks where earlier maps would have put a run. Behind a prompt, it did so only after the present homes had answered.
It now asks both together. Walks with three rounds fell from 57-61% of the short ones to 2-3%.

**The questions remain.** Such a walk asks 16 in a new store. It asks 32 to 35 once fewer than ten nodes have a range from the first map.
We met that by accident. When one run followed another closely, nodes that had yet to stop put their map into the new etcd, and the new nodes then replaced them all.

## Looking for yardsticks took over half of an executor (K602)

An [exam](slow-nodes.md) compares a node with 32 others. To choose them it went through every link, for each late batch and each step of an exam.
Among 1,000 nodes that was 5,100 of 9,250 busy samples of `py-spy`. Full cores made more batches late, which opened more exams.
It now chooses among the nodes of its last 64 batches, and 33 others.

## Nodes that came back waited for trials on other nodes (K603)

An exam began with a comparison, and went on comparing until one had passed or three had failed. A comparison serves one executor, and a node runs one at a time.
After a power cut, 960 executors each had 64 exams open. By our estimate, the 128 other nodes needed over a minute for those trials.
The mean executor was still avoiding 40 nodes when the run ended, 26 s after they were all back.

The node under exam is now asked first, and again after each comparison. It gives one finding to the whole fleet, and a good one ends the exam.
What makes a node unfit has not changed.

After the same power cut, all were then in full use within 6 s of the last one's return.
K602 and K603 were timed only together. Among 1,000 nodes, an executor went from 0.095 cores to 0.049. The second run also had half as many cores again.

## Open: on full links, no node passes a comparison (K604)

A comparison is six round trips in 50 ms. On the model's full links one takes 20 ms, so an executor takes its own link for the slow one, and finds no node unfit.
A rack that dropped half its packets therefore went in and out of use for all of its 20 s. That left 73% of blocks hit on time, where a lost rack had left 95%.
A comparison now leaves a steady round trip out. The index of [bugs](bugs/README.md) has what remains.
