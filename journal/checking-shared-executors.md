# Checking the shared executor and the disk tier

## The problem

One process now decides for several ranks. Its death can fall between two ranks' results, and can take a majority with it.
A drive can bring a block back that a node had lost or dropped. The models and the simulation knew neither.

## What the models found

They were written before the code. The design held, but only with these rules, each of which has a planted bug in `scripts/check-models`.

| Without this rule | Spin finds |
|---|---|
| The shared memory reaches a rank's own process before an executor serves it | One rank reports `stored`. Another loses its keeper, and reports `undecided` |
| A closing rank also waits for descriptors that are on their way to a frozen keeper | The keeper thaws, and runs a call that was reported failed |
| The executor holds the election's socket too | Two executors write to one rank's memory |
| A channel's epoch is cleared once its old calls have their results | A death while the next epoch forms gives `undecided` on one machine |
| A record counts only for a channel of its epoch | A restarted rank's first call gets an old call's verdict, since handles repeat |
| Records stay until the next epoch, though all ranks that are present have them | A rank that was away reports `failed` |
| The courier reads the records | The node drops a write that was reported `stored` |
| The leader records its own vote, though that is never sent | Its successor reports `failed` for what the others seal as `stored` |

`machine.pml` has 4.7 million states with three faults. Four take 19 million and also hold, so the script stops at three.

A wrong guess: the model first let a closing rank mark its call as taken. That hid the second row, and its planted bug passed.

## Choices in the simulation

| Question | Choice | Other options |
|---|---|---|
| Run the shipped keepers? | No. They are forks, signals and descriptors, and `simulation/machine.py` has only their effect | Faking those would test the fakes. `tests/faults` kills the real ones |
| How does a seed get its shape? | From its number | A draw shifted all later ones, and tests of one seed ran other links and loads than before |
| Is a drive's trouble a fault that excuses failed work? | No. It may only make an evicted block miss | As a fault of its node, it would hide a node that waits for its drive |
| When does a drive's call take effect? | At one instant, in any order. A kill stops it at any step, with any of a write's sectors | Threads would not replay. So a read that overlaps a write is not simulated |

`undecided` is judged more strictly than before. The loss of executors excused it, and now only the loss of ranks does.

Three checks allow more, each only in runs with drives or coded slices:

- A block that is being written to or read from a drive cannot be evicted. So a node needs two blocks of room for each drive, beyond the call.
- A block that a node has lost may come back from a drive, so its loss can shorten a later match again.
- At rest, coded blocks must take between half and all of their plain size, plus 512 bytes a sender. Plain ones must take just theirs.

## What the simulation found

| Finding | End |
|---|---|
| An executor died if a deadline met an offload that was waiting for its roll call | Fixed |
| An executor died if it discarded the slices of an abandoned reload | Fixed |
| A stripe that was cut under its last message stayed in use, and failed a reload after the cut had healed | Fixed |
| A block whose first part was plain took up to twice its size while staged, and failed as `store_full` (K433) | Fixed |
| A call with a deadline waited up to a tick for its machine's other ranks: 11 of 2,400 seeds | Fixed |
| A named call that failed on one machine was `peer_refused` on the others: 1 of 2,400 | Fixed |
| An executor that lacked its lowest rank was told to probe a sick node. Its successor had another name, so the node stayed sick for good (K435): 1 of 3,000 | Fixed |
| A node whose drain was undone as it exited stayed in the map for a minute (K434). This is older than these changes | Fixed |
| Coded slices of under 2 KiB from several senders can take more memory than plain ones | Accepted: links still gain |
