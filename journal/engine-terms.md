# Tenants and other terms in the engines

A tenant that only the store knows of is no tenant: the engine's own prefix cache would give its blocks to the next request with the same prompt.

| Option | Verdict |
|---|---|
| Require a `cache_salt` beside the tenant | One forgotten field, and tenants share |
| Mask the engine's hashes, and keep the store's as they are | Not built. It saves hashing twice, but connectors that hash tokens and the salt themselves would not see it |
| **Write the tenant into the engine's own salt** | A prompt with a tenant is hashed twice in vLLM. A client's salt that looks like ours is escaped |

A connector cannot refuse a request, and an exception in it ends the server. Ignoring `kvpact_tennant` would put that request among those without a tenant.
So a request with any wrong value gets a random salt, and skips the store.

SGLang backs up a node of its tree, at a time when its request may be long gone. A table from pages to terms would have to forget, and a forgotten expiry is a broken promise.
So the tenant, the expiry and the copies are spelled out in the `extra_key` that every node keeps. Its `cache_salt` would not do, since SGLang digests that for requests with media.
The price is that requests with different expiries share nothing. Retention is a match with `retain_s` and `wait_s` when the request ends. At first each such match waited, without a bound. They could have filled the queue that queries need.

Both engines' endpoints may drop the terms before the scheduler sees them, so they are [read at the entrance](bugs/K620-beam-search-drops-terms.md).

Two caveats stay:

- **X29, weights that change past the engine's calls.** A step with such a write and one without make the same calls, and only hashing all weights in each step tells them apart. [A sample of the weights](unseen-changes.md) now finds most such writes.
- **X37, an erased block that is stored again.** That takes a new request of the same tenant with the same tokens, which would store the same block if it were computed.
