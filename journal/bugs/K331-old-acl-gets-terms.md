# K331: under 0.5's ACL rules, a server at its own IP address got terms

**Found by** an independent test of the Valkey changes.

**How it showed.** A redeployment lost all plain keys.

**Cause.** The fix of [K3](K3-valkey-serves-a-replaced-write.md) asks `CLIENT INFO`, and took a denial for a proxy.

**Fix.** Without it, a numeric address with the server's own port counts as its own.

**Test.** `tests/valkey/test_terms.py`.

**Cost.** For such a user, a NAT that keeps the port is not seen.
