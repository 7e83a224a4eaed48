# K104: two live processes of one rank split the verdict

**Found by** an independent test of the client. A rank's machine froze, the rank was started elsewhere, and the old
machine thawed. About 2% of operations were then `stored` on two ranks and `failed` on the third.

**Cause.** Three steps took a new process as proof that the old one was dead.

1. A rank dropped an epoch's log on joining the next, and answered anyone who still asked with an empty log.
2. Half of the ranks sealed alone once the others had new processes. Both halves could do so.
3. Any caller with the same `ranks` took the link, so the two processes threw each other out in turns.

**Fix.**

1. A log is dropped only once the very same processes have all offered later tickets. Up to 16 others are kept; past
   that the answer is `Forgotten`, and the asker reports `undecided`.
2. A half seals only if each missing process has a successor on its *seat* (boot id, network namespace and bound
   address), and has been heard from, since a dead process's last dial can arrive late. A leader with no uncommitted
   positive entry needs no quorum.
3. A rank belongs to the process that answers at its address ([K178](K178-one-list-of-ranks.md)). Verdicts agree
   without that, but progress needs it. A settled rank that is stuck checks where its links lead.

**Tests.** The scenario `replacements` broke "one outcome" in 24 of 120 seeds before the fix, and another promise in
58. `models/epochs.pml` with `TWIN` breaks under the old rule (`ANY_EPOCH_ENDS_DOUBT`), and `models/seal.pml` under
`HALF_WITHOUT_PROOF`. See also `tests/agreement/test_two_processes.py` and `tests/faults/test_replaced_ranks.py`.

**Cost.** The ranks' protocol has a new message and a new field in its greeting. If exactly half of the ranks
(one of two) come back on other machines or in new network namespaces, the votes that were in doubt end `undecided`.
A process that is turned away waits with its open calls, like any rank that is cut off, until it is closed.

The first script cannot set its scene since K178, because its new process is not at the rank's address. With a
proxy that moves the address, all 20,000 operations agree.
