# K281: `same_weights=True` on every rank leaves work refused if one rank lags

**Fixed, but for two rounds with no call between them.** Found by an independent test of the client.

**How it showed.** After a restart every rank called `switch_generation(None, same_weights=True)` and went on, as the manual then said.
With one rank 50 ms behind, work was refused as `awaiting_switch` in 16 of 16 turns. With a barrier after the call, in none.

**Cause.** The quick ranks' new tokens make a name with the slow rank's unspent one, and their first call spends them all. The slow rank's
word then draws a new token, so the others' are stale.

**Weighed, not built.** The slow rank could keep a token under which it has made no call. But a rank that lags makes its earlier calls
under the new name too, so that would mend only idle replicas.

**Fix.** Once all ranks have vouched, a slow rank's word *renews* the name, and its peers take the new one with no switch. And a rank that is behind in its count,
and gets a call after its word, keeps its pledge for the peers that have yet to vouch.

**Test.** `tests/client/test_private_switches.py`, after an opening, a restart, an update and an odd switch. The random runs of
`tests/simulated/test_private_updates.py` make calls between the words, and must end with a name.

**Cost.** A rank's private name can change without a switch of its own. Keys that it matched just before are then refused.

**What is left.** A word renews nothing if its rank had vouched before, and has used that name. Take the words of ranks 0, 1 and 0, a call, and a word of rank 1.
That may end the second round. Or rank 0 had repeated its word, and it begins a new round, in which a caller who passes `same_weights=True` for every update has
given rank 1 other weights. Renewing would serve the first and mix weights in the second, where today it misses. Barriers around the word mend it. The test is expected to fail.

## How it ended

A replica of several ranks must now name its weights, so the counts of switches are gone, and their tests with them. See [exact keys](../exact-keys.md#names-for-weights).
