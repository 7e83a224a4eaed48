# K1346: SGLang's adapter forgets what it knew of a page after 65,536 others

State: Open

**Found by** [reading every table that drops its oldest entry](../owed-tables.md). It has not been shown on a running server.

**Cause.** Three tables by page have that limit. Without an entry, an answer does not say that its prompt outlasts its expiry, a backup lacks its request's `retain_s`, and a backup counts as new, so that an erasure since its request does not cancel it.
The last two take so many other pages between a request's end and its backup.

**Tried.** Nothing. The notes could live on SGLang's own tree nodes, and end with them. Failing that, a tenant's forgotten page could count as being as old as the server.

**Test.** One in [test_forgetting.py](../../tests/known_bugs/test_forgetting.py), expected to fail. It shows only the first table's limit.
