# K96: after a rollback, a replica refuses placed keys from the rest of the fleet

Found by an independent test of the client. A replica goes from v1 to v2 and back. Another, always on v1,
then hands it placed keys, and they are refused as `wrong_generation`. Its own matches work.

**Cause.** Keys from before a switch must stay refused, so a key carries the number of its replica's visit to the name.
The other replica's keys have visit 0, and are byte for byte the keys that this one matched before it left.

**What a fix needs.** No rule on today's keys can take the one and refuse the other. A key must say which replica
matched it, and equally on all its ranks, so the walking rank would put a tag in the plan. Then two replicas' keys for
one block differ, which the labelled calls' names, the fast path that packs keys, and callers that compare keys all
rely on not being so. That was not built. It costs a refusal, and never a wrong answer.

**Checked again.** Remembering which keys the replica has matched does not do either: `extend` and `grow` make keys in any
process, with no executor. And a tag would make offloads less safe. A request may get the other replica's keys before this
one's switch, and be computed in part under v2. That looks the same as one that got them after the return, and today both
are refused. Only reads could soundly be let in.

**Test.** `tests/client/test_generations.py`.

## How it ended

The tag was built, as a number that the ranks draw at each switch. See [exact keys](../exact-keys.md#visits).
