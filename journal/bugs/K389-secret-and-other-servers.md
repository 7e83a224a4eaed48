# K389: The secret does not cover Valkey or etcd

State: Fixed

**Found by** an independent review of [the places where the manual promises less](../weaker-promises.md). A rank with a secret stored blocks on a Valkey server that had proved nothing.

**Cause.** Those servers cannot take part in kvpact's handshake. Their own passwords prove the caller, only TLS proves the server, and nothing asked for TLS.

**Fix.** A process with a secret refuses a plain link beyond loopback, unless `KVPACT_TRUSTED_NETWORK=1` says that the path is safe.
A store that an earlier release has used is spared until `kvpact upgrade`, and that command refuses to run over such a link.

Whether a store is spared is the server's own word. But a new store does not work at all until its operator has chosen, and neither choice depends on that word.
A password is sent before the refusal.

**Test.** [test_plain_links.py](../../tests/security/test_plain_links.py). The earlier test used loopback, where there is no path to protect.

**Cost.** A changed default, with a step in the upgrade. The chart has `trustedNetwork`.
