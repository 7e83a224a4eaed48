# K1: a label or id that is used again stores slices of two attempts

**Found by** the project's own simulation, and shown again by an independent test. Rank 1 skips an offload. The caller
then retries under the same name. Rank 0 raises, but rank 1's retry is paired with rank 0's first attempt.

**Cause.** A name is all that pairs calls, and rank 0's first attempt stayed open after its repeat had raised.

**First fix.** The repeat cancels the open offload with that id or name and those keys. Reads are left alone: they
store nothing, and SGLang repeats their names. An independent test showed that the cancel can lose the race, since with
ids a follower has often voted yes already. And it does nothing if the skipper's second call comes first. The mixed
block then stayed in the store, and was served for as long as it lasted.

**Second fix: the block is withdrawn.** An executor remembers the writes of its last 16,384 stored offloads. At a
repeat it asks whether every rank has repeated the call. If so, none skipped it and nothing
changes. Otherwise, after at most 1 s, it has the nodes drop that very write, by its stamp, so a retry under a new name
is safe. The drop is owed as a verdict is, and so outlasts a broken link and the rank's closing. From the repeat on, the
replica's own reloads of those keys wait for the answer.

| Also weighed | |
|---|---|
| Withdraw at once, without asking | A repeat on all ranks, which mixes nothing, would lose a stored block. SGLang makes such repeats |
| Vote only once all ranks have made the call | It adds a round to every offload, and closes only the race of the cancel, which the withdrawal covers |
| Refuse a name that has failed, on the rank that skipped it too | It fails there already: a rank that made the first call never makes a second, so there is nothing to pair with. Now tested |

**Third fix: the withdrawal outlasts faults.** An independent test of the core lost it in two ways: the repeater's executor
had been replaced, and the node's lease in etcd had lapsed. A search for their kind found the others.

| It was lost if | Now |
|---|---|
| The executor had died since the first attempt | The last 32,768 writes are noted in shared memory, each before its first slice is sent |
| It died while it read the repeat, or asked its peers | The withdrawal enters the table of verdicts first, and is called off if all ranks repeat |
| The rank died at the error, before its executor had read the repeat | The executor still reads repeats |
| The ring was full | Room is kept for repeats: one of the largest, or thousands of small ones |
| A switch of generation lay between the attempts | An attempt's digest has no generation |
| The node had no lease, or its term was suspended | A node drops by the name that it holds the block under. With no map it closes the link, and so acknowledges nothing |
| The block's range had moved | Only the range's owner acknowledges it, and the rank routes it again at each new map |
| It overtook the write's verdict, which a peer gave | The node gives up the write in doubt, as Valkey did already |

**Fourth fix: a retry with an id is stored.** Since 0.8 blocks never change, so a retry's other ranks found the doubtful block and
voted `hit`, and the repeater had to fail the call. Now it votes that all begin it again, under a name and with a roll call. Having
the peers hold those keys once they hear of the repeat would not do, since they may begin first.

**What is left cannot be fixed.** Take two runs in which rank 0 offloads under a name, and rank 1 does so a moment
later. In one, rank 1 is a little late with the same attempt, and the block must be stored. In the other it has
skipped that attempt and makes the next, and rank 0 has yet to repeat. Every call and message is the same, and slices
of different ranks cannot be compared. To miss in both would be to store nothing, ever. So the block can be hit until
the repeat, and by other replicas for up to 1 s more. [pairing.md](../pairing.md) has the counting and timing rules that
were tried. Nor is it withdrawn if the repeating rank and its executor are both gone before the nodes are told: the repeat
then leaves no trace.

**Test.** `tests/client/test_repeated_calls.py`, where the run with no repeat is expected to fail,
`tests/valkey/test_withdrawal.py`, `tests/membership/test_withdrawal_in_a_map.py`, `tests/store/test_withdrawals.py`, and
`tests/simulated/test_withdrawals.py` with the scenario `repeats`, which 2,000 seeds pass.

**Cost.** This one misuse changes something: unless all ranks make it within 1 s, the first attempt's blocks are lost.
So they are if an executor dies while it asks. A rank has up to 1.9 MB more of shared memory, and each offload's keys are hashed once more.
