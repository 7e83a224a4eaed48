# Checking on real processes that work succeeds

## The problem

`kvpact check` punished wrong answers and lateness, and let failure go free. A run on capped links
that lost a fifth of its offloads, with no fault, had no violation. Promise 7 closes that, but it has
two conditions that a history did not hold: which nodes an operation needed, and whether the load
was under 90% of what links and cores carry.

Figures here are single runs on three cores of a busy machine.

## Which nodes

| Option | Verdict |
|---|---|
| Any fault excuses everything, as before | A fleet always has a fault somewhere |
| The executor reports the nodes that it asked | The system would write its own excuses |
| **Read the place off the placed key, and look it up in the table of owners** | Two short functions. A test compares the result with each node's own count of blocks |

Only rank 0 records places, since keys are agreed, and a chain that is spread over several nodes
needs a row for each block. The table of owners is polled from etcd. Between two polls that differ, a
block's node is unknown, and so it may be any.

A match has no nodes of its own until it has ended. To learn that a block is absent it may have to
ask any node, so any node's fault excuses that. To find a stored block it needs only the nodes that
hold the chain, so there it is judged.

The same knowledge narrows promise 2: a lost node releases only the writes that rest on it. It also
shows a healed node that placement goes around for ever, which fails nothing.

Moving a real fault to the wrong node in a history showed an older hole. A miss was not judged
while a rival wrote the block. But each miss is followed by its own request's offload, which a quick
rank submits before a slow one has reported. That counted as a rival, on many machines always.

## What links carry

The rate is in the plan. The trouble is the load. A store that loses a turn has the whole prefix
offloaded again, so a run at 80% can push itself over 90%, and would then be excused by its own
failure. So the load counts a block when it is new, or when the store had let it go. Repeats of failed
work count only for 10 s after a fault or a true overload.

For the same reason the nodes' links count as one. Judged one by one, a system that piled its work on
a single node would be excused there.

A mean needs a window. The small rig has 20 requests a second of very unequal size, so by arithmetic
about a quarter of 2 s windows at 80% lie over 90%, and nearly every operation would meet one. The
window is 5 s. A burst that is shorter but real is caught by a second test: a link that served
everything in turn would be over 1 s behind.

## What cores carry

That cannot be known beforehand: it depends on the code under test. A search for capacity, as the
drills make, doubles each run and measures a system against itself. So the evidence is that the cores
were 90% busy, by the kernel's count, or that one process filled one core. Other programs count, which
keeps the rule from blaming a system on a crowded machine. The price is that a system which wastes
CPU excuses its own failures. That is left to `cpu_s_per_gb` and the benchmarks.

"A busy node is never taken for a sick one" needs neither estimate, and is judged under any load.

## What it found at once

All with the executor of 0.2.0.

| Run | Violations |
|---|---|
| 3 nodes of 100 Mbit/s, inbound links 69% used, no fault | 27 of 1,009 operations shed or failed; 7 lost blocks to `node_unhealthy` |
| `drill full-link`, 2 replicas of 2 ranks | 51 operations with `node_unhealthy`, at the step to 10 times |
| Three runs on the same three cores, with random faults | 0, 3 and 75 operations with `node_unhealthy` on nodes that no fault had touched |
| etcd paused for 8 s | Placed keys fail, once the nodes' leases end |

The same two trace runs, alone on those cores, had none: 6,533 operations judged with ids and 24
faults, and 4,778 with labels and 53 faults. Checking 900,000 blocks took 3.5 s, against 2.4 s before.

## The capped links themselves

Each host is a network namespace behind a pair of token buckets. The command moves into a namespace
of its own first, so it cannot touch the machine's network, and leaves nothing when it is killed.

Loss was to come from netem, which the kernel at hand lacks. An earlier script passed every packet
through a TUN device in Python, which cannot fill a fast link. A four-step classic BPF filter on each
end does it in the kernel. Two traps: the kernel sends up to 64 KiB as one packet, so offload is
turned off on a lossy link; and a lost ARP request stalls a link for a second, so only IP is dropped.
