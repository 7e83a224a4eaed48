# K260: plain keys on a lone Valkey server behind a name or a proxy begin after 12 s

**Found by** the fix of [K3](K3-valkey-serves-a-replaced-write.md), whose cost it is.

**How it showed.** After a restart, or a pause of over 10.8 s, plain offloads fail for longer than promise 6 allows.
Placed keys do not.

**Cause.** The server waits out any other's term.

**Fix.** None. The argument of [K210](K210-late-first-term.md) holds here too. The server's own IP address, or
`?fixed-address`, avoids it.

| Other designs | Why not |
|---|---|
| A shorter term | A break of under 10 s would lose plain keys |
| A name that still resolves to the dead server's own IP address lets its successor begin at once | If that IP address floats between two machines, it opens a window for a replaced write |
| One executor holds a permit from the old term, and spends it to let the next begin after 7 s. After a gap of 6 s, the old term goes on only if the permit comes back unspent | It is sound. But a break of 6 to 10 s would lose plain keys whenever that executor had just ended. And it helps only if the server is down for under 12 s |

**Test.** `tests/known_bugs/test_valkey.py`, and the lone server in `tests/valkey/test_bench.py`, expected to fail.

A rank that starts in that time waits too, and its replica with it, even for placed keys.
Tried and dropped: letting a rank in at once if others are at work. A new replica was then ready
while its plain offloads still failed.

**How it ended.** With [write-once blocks](../valkey-write-once.md) there are no terms. See `tests/valkey/test_moves.py`, and
`test_bench.py`, which now passes.
