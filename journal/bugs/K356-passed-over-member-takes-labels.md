# K356: a Valkey member that had been passed over lost the blocks of a later reshard

**Found by** an independent test of Valkey as the store.

**How it showed.** A member came back from a failure with no slots. Every block that a healthy reshard later gave it was absent.

**Cause.** No link goes to a member without slots, so nobody had told it to start empty. It took the new slots' labels
first, and was told afterwards.

**Fix.** The handover already hears every witness. It now tells the taker before it draws the tickets that count.

**Test.** `tests/valkey/test_departures.py`.

**Cost.** One call in such a handover.

**Still open.** An independent test of the fix lost all moved blocks in 2 of 13 runs. A rank draws its ticket again
only if its own check emptied the server, so a second rank keeps the void one. Drawing again whenever the server was
displaced should mend it. No fix has been tried, and it has no test of its own.

**How it ended.** With [write-once blocks](../valkey-write-once.md) there are no tickets to void, and nobody is passed over. See
`tests/valkey/test_departures.py`.
