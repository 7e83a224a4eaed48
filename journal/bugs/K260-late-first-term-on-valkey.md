# K260: plain keys on a lone Valkey server behind a name or a proxy begin after 12 s

**Found by** the fix of [K3](K3-valkey-serves-a-replaced-write.md), whose cost it is.

**How it showed.** After a restart, or a pause of over 10.8 s, plain offloads fail for longer than promise 6 allows.
Placed keys do not.

**Cause.** The server waits out any other's term.

**Fix.** None. The argument of [K210](K210-late-first-term.md) holds here too. The server's own IP address, or
`?fixed-address`, avoids it.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.

A rank that starts in that time waits too, and its replica with it, even for placed keys. So the bench, whose relays lead nowhere
else, gives `?fixed-address`. Tried and dropped: letting a rank in at once if others are at work. A new replica was then ready
while its plain offloads still failed.
