# The journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes its own time, so a later one may have replaced its design.
[The manual](../README.md#documentation) describes today's product. [The bugs](bugs/README.md) have an index of their own, and [experiments/](../experiments/README.md) has the code of the designs that lost.

## Start here

- [Blocks never change](write-once.md)
- [Agreement: one leader an epoch, sealed by Paxos](agreement.md)
- [One executor for a machine's ranks](one-process.md)
- [A node grants turns on its link](links.md)
- [Keeping a conversation on few nodes](chains.md)
- [Disks below a node's memory](disk-tier.md)
- [Prior art](prior-art.md)
- [Where the manual promised less than the brief](weaker-promises.md)
- [What is off by default](defaults.md)
- [What the fixes of 0.11 cost](costs-0.11.md), and [the state of the manual's caveats](caveats.md)
- [Designs that were built for 0.12, and whose code is lost](lost-designs.md)
- [A write's expiry never changes](fixed-expiries.md)
- [Only a timer deletes, and a date only hides](timer-and-store-date.md)
- [Only a fresh answer confirms a date](fresh-dates.md)
- [A timer goes on from the latest note](timer-notes.md)
- [Bans that a node got under another list](foreign-bans.md)
- [The state of release 0.12](state-0.12.md)
- [The state of release 0.13](state-0.13.md)
- [Where the time goes](where-the-time-goes.md)

## Ranks and their executor

- [The executor is a process, behind two rings](executor-process.md)
- [Who starts and replaces the executor that ranks share](keepers.md)
- [What a process inherits, and output that nobody reads](host-process.md)
- [Calls without ids, and private generations](pairing.md)
- [Exact keys, and weights that have names](exact-keys.md)
- [What a submit does: garbage collection, long calls and overload](scheduler-calls.md)
- [One deadline, and rivals in order](deadline.md)
- [Keeping every completion within 2 s](stalls.md)
- [An offload's life on its nodes: order, holds and acknowledged verdicts](offload-life.md)
- [A decoder that waits for its prefill](waiting.md)
- [Sharing among replicas of different sizes](shards.md)

## Moving bytes

- [The data path: a native byte pump under a Python protocol](data-path.md)
- [What a byte and a frame cost](byte-costs.md)
- [One request for all ranks, on several connections](stripes.md)
- [Lossless compression at the ranks](compression.md)
- [Where a node puts coded slices](coded-blocks.md)
- [What one request costs the executors](request-cpu.md)
- [What the schedulers and the adapters cost, once ranks share an executor](callers-costs.md)
- [Where a match's time goes](match-latency.md)
- [What unused features cost](unused-features.md)

## Load and health

- [Admission under overload](overload.md)
- [What a node lets into its link](window.md)
- [A node's turns, now that a machine sends one request](turns-for-machines.md)
- [Health: one view a replica, one prober, and a ramp](health.md)
- [Slow and lossy nodes: the node times its own link, and the replica compares](slow-nodes.md)
- [Links to nodes: when to open them, and what to send first](node-links.md)
- [A node with 15,000 links, and a rank among 1,000 nodes](many-links.md)
- [Reloads on time past the loop's limit (K405)](full-loop.md)
- [Why short reloads are late in a fleet, and a pace that did not help](paced-turns.md)
- [Each turn is judged by its own path](far-paths.md)

## A node

- [The store commits whole blocks](store-commit.md)
- [The node decides for a batch at a time](segments.md)
- [Small blocks stay together](small-pieces.md)
- [A node's index, once blocks never change](write-once-index.md)
- [Eviction](eviction.md)
- [A chain that is larger than the store (K396)](long-chains.md)
- [Is the store big enough?](sizing.md)
- [A node that never stops to tidy up](pauses.md)
- [Keeping a node's blocks across a restart](data-dir.md)
- [A node is its directory](volume.md)
- [A drive is a ring of regions](disk-format.md)
- [Background work on a drive](background-work.md)
- [Why a request missed, and reloads that are not worth trying](misses.md)

## Where blocks go

- [Placement](placement.md)
- [A run lies on four nodes](width.md)
- [Hot blocks](hot-blocks.md)
- [A prompt in half of all requests](viral-prompts.md)
- [Racks](racks.md)
- [Two copies](two-copies.md)
- [One copier between nodes](node-copier.md)
- [What a match's keys name](keys-name-homes.md)
- [How long an offload waits for its second copy](waiting-for-a-second.md)
- [An absent node idled its group](absent-nodes-share.md)
- [How large a share a node asks for](weights.md)

## Nodes that come and go

- [Membership: who may serve a range, and when](membership.md)
- [Placed keys without etcd](tenures.md)
- [When a node may believe etcd](etcd-history.md)
- [A map of volumes, with no leases](volumes-in-a-map.md)
- [Reading and writing through a handover](reading-through.md)
- [An address that leads to A, then B, then A again](address-moves.md)
- [A link that outlives a move of its address](links-follow-addresses.md)
- [A map for 1,000 nodes, and routine maintenance](large-maps.md)
- [A thousand nodes and one etcd](polling.md)
- [No eviction by a minority](minorities.md)
- [Neighbouring releases work together](rolling-upgrades.md)
- [Kubernetes](kubernetes.md)
- [Two processes with copies of one directory](twins.md)
- [A node that moves while etcd is down](relocations.md)
- [Opening what release 0.11 stored, and going back to it](stores-of-0.11.md)

## Tenants, bans and security

- [A log is whole or not, and a write is old or not](whole-logs-and-old-writes.md)
- [Hits for a rank that is late, or paused](late-and-paused-ranks.md)
- [Passing on what a node has announced](heard-entries.md)
- [The rank's part in the log of revocations](ranks-and-the-log.md)
- [Erasing a tenant](tenant-erasure.md)
- [Keeping a flood from the other tenants](tenant-fairness.md)
- [Retention and expiry](retention.md)
- [How shortened expiries leave the log](horizons.md)
- [Who may connect, and how a name becomes a link](access.md)
- [Authenticated slices](authenticated-slices.md)
- [Encryption at the ranks](encryption.md)
- [An expiry for writes that the offload cannot see](unseen-writes.md)
- [Overwriting expired bytes](expired-bytes.md)
- [One function says when a write ends](lifetimes.md)
- [Tables that drop their oldest entry](owed-tables.md)

## Valkey

- [Valkey as the store](valkey.md)
- [Valkey holds write-once blocks](valkey-write-once.md)
- [A fixed expiry on Valkey, beside replicas that still shorten](fixed-expiries-on-valkey.md)

## Engines and routers

- [The vLLM connector](vllm.md)
- [Sliding windows in vLLM](vllm-hybrid.md)
- [vLLM: the time to the first token](vllm-first-token.md)
- [The SGLang backend](sglang.md)
- [Which engines may share blocks](engine-identity.md)
- [Naming the settings that keep two servers apart](layout-parts.md)
- [Tenants and other terms in the engines](engine-terms.md)
- [What a router asks with](routers.md)
- [Fields that nothing reads](unread-fields.md)
- [Telling a request that older blocks outlast its expiry](engine-expiry.md)
- [Moving a shared prefix once](shared-transfers.md)
- [Four rules for the engines](engine-rules.md)
- [Code and weights that change unseen](unseen-changes.md)

## Checking

- [The independent check of 0.10](independent-check.md)
- [Simulating the code that ships](simulation.md)
- [Simulating restarts, reboots and restores](simulating-restarts.md)
- [A load generator with no coordinator](load-generator.md)
- [Checking ten million blocks](history-checker.md)
- [Collecting and checking the history of 960 replicas](shrunk-histories.md)
- [Checking on real processes that work succeeds](work-succeeds.md)
- [Checking exact keys on real processes](recording-exact-keys.md)
- [Judging blocks that never change](judging-exact-keys.md)
- [Checking the shared executor and the disk tier](checking-shared-executors.md)
- [Testing shared executors, disks and compression](bench-0.9.md)
- [The first finds' scripts, run again](finds.md)
- [CI in one queue](ci-in-one-queue.md)
- [A CI that fails only for a reason](ci-that-fails-for-a-reason.md)
- [Are the tests as strict after blocks stopped changing?](write-once-tests.md)
- [Tests that failed by chance](failures-by-chance.md)
- [Many seeds for release 0.10](many-seeds.md)
- [Changed tests](changed-tests.md)
- [Changed tests in 0.9](changed-tests-0.9.md)
- [Changed tests of 0.12](changed-tests-0.12.md)
- [Changed tests of 0.13](changed-tests-0.13.md)
- [Checking the three rules of 0.12](checks-0.12.md)
- [A newcomer's path through release 0.12](newcomers-path-0.12.md)
- [Six bugs that were said to have no fix](unfixable-bugs-reviewed.md)
- [The independent check of 0.12](independent-check-0.12.md)

## Figures and large runs

- [Measuring against the peers](peers.md)
- [The plan for the large runs](fleet-plan.md)
- [Running the whole fleet](fleet.md)
- [The large runs of release 0.10](fleet-0.10.md)
- [Limits that only a fleet showed](limits-at-scale.md)
- [Figures of release 0.1.0](figures-0.1.md)
- [Targets and figures of release 0.2.0](figures-0.2.md)
- [Targets and figures of release 0.3.0](figures-0.3.md)
- [What the fixes of 0.4 cost in speed](figures-0.4.md)
- [What the fixes of 0.5 and 0.6 cost in speed](figures-0.6.md)
- [What the fixes up to 0.7 cost in speed](figures-0.7.md)
- [Figures of 0.8](figures-0.8.md)
- [Figures of 0.9](figures-0.9.md)
- [Figures of 0.10](figures-0.10.md)
- [The large runs of release 0.12](fleet-0.12.md)
- [Figures of 0.12](figures-0.12.md)
