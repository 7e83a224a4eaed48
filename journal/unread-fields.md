# Fields that nothing reads

**Problem.** Both engines accept unknown fields in silence. A `kvpact_tenant` one level too high was dropped, and its prompt was shared with everyone ([K957](bugs/K957-misplaced-tenant.md)).
Earlier fixes had each covered one way to lose a tenant: an endpoint, a form, a misspelled suffix.

| Option | Why not, or why |
|---|---|
| Look in a list of likely places: the top, `extra_body`, the other engine's field | A trial did, in five lines. It misses `metadata`, `kvpactTenant`, a header, and the next slip |
| Obey the name wherever it stands | A gateway removes a client's `kvpact_tenant` from the one field that it knows. The client could then name any tenant elsewhere |
| Refuse the request with status 400 | The cache would cost answers. A wrong value has always been served without the store |
| **Every name that mentions kvpact is a mistake, unless it stands where it is read** | Chosen. A false alarm costs one miss, and says why |

Names count, and values do not, so a prompt about kvpact is cached as any other. A tool whose parameter is named `kvpact_...` is a false alarm.
A name that is given twice counts too, since a parser drops the first. Seeing that takes Python's own parser and its hook, in place of msgspec's.

A correct term beside a misplaced copy of it is a mistake as well. Accepting equal copies would suit a gateway that fills both engines' fields, but the rule would then be about values, and that gateway would not learn that half of its work is ignored.

No search of the request can see a tenant that a proxy has stripped. That is what `require_tenant` is for. It is off by default, since a server with one customer needs no tenants.

**The answer.** SGLang's answers had no way to carry an error. They now get it as vLLM's streams did: the entrance rewrites the first JSON object that it sends. What only the scheduler knows reaches the entrance with the request's outputs.
