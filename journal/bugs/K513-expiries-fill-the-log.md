# K513: After 262,144 shortened expiries, a store shortens no more

**Open.** No wrong answer comes of it.

**How it shows.** An offload with `expire_s` finds a block that would last longer, and fails as `store_full`. That stays so for all tenants, for good.
New blocks still get their expiry.

**Cause.** Each shortening is an entry in the log of revocations, which drops none ([why](../retention.md#an-earlier-time-for-a-stored-block)).
Traffic with one `expire_s` for each tenant adds an entry only for blocks from before that setting. Times that differ for shared blocks add more.
A full log also costs every executor about 0.6 s when it first reads it, and each machine's copy is written anew for every entry, which then takes 0.13 s.

**What would close it.** An entry for a write that has an expiry of its own could be dropped at that time. But logs are compared by a sum of all their entries,
and release 0.9 would bring each one back.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.
