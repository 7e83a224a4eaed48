# K355: a lone Valkey server in use at its own address served or caused replaced writes behind a proxy

**Found by** an independent test of Valkey as the store. The second way was found while fixing the first.

**How it showed.** A proxy led to A, to a standby B, and back to A within 10 s. A served the writes that B had replaced.

**Cause.** A dial of a server's own address counted as a dial of any. It began a term with no wait, which the proxy's
replicas then joined. It also kept a term going while the proxy led elsewhere.

**Fix.** An executor says whether its address is the server's own. A movable address that joins a running term waits
as a newcomer does, while links by other addresses go on writing. If it comes back after a gap, the plain keys are dropped.

**Test.** `tests/valkey/test_terms.py`.

**Cost.** Where replicas use both kinds of address, plain keys go when those that use the name return after 10.8 s.
A replica of 0.6 does not say that its address is the server's own. So it keeps a term going as before, and shares the wait.

A further cost: a replica that reaches the server by a name, and is away for 13 s, drops the plain keys of replicas
that used its own address throughout. The README has that under K15. See also
[K390](K390-old-replicas-wait-for-a-term.md).
