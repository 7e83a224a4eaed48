# K576: A second copy in doubt is not given back

**Open.** The replica dies before the second hears the verdict, and the owner comes back empty. Partners offer only published writes, so the owner stops refilling without it, and readers no longer ask the second.

None of these options was built:

| Option | Objection |
|---|---|
| A partner's scan takes in all writes in doubt | Most belong to running offloads. A taker that their executors do not know of never gets the verdict, and keeps them as in K567 |
| It takes in only orphans' writes | The owner can be back before the offload is an orphan, and no scan follows |
| Each new orphan is offered to its keepers | The likeliest fix. But it also gives the owner writes whose offload has failed, which hold retained room, and the block misses until then |

**Test.** `tests/simulated/test_found_by_seeds.py`, expected to fail.
