# K389: The secret does not cover Valkey or etcd

**Open.** Found by an independent review of [the places where the manual promises less](../weaker-promises.md).

**How it shows.** A rank with a secret stores blocks on a Valkey server that has proved nothing. The contract has
every link authenticated.

**Cause.** Those servers cannot take part in kvpact's handshake. Their own passwords prove the caller, and only TLS
would prove the server. etcd has had TLS for some releases, and Valkey has it since 0.10, as `valkeys://`.
The bug stays for `valkey://`: refusing that with a secret would stop every replica of several machines that uses it today.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.
