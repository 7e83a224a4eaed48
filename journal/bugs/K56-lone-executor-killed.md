# K56: With one rank, a killed executor's `failed` offload destroys the stored write

**Found by** an independent test of the core.

**How it showed.** The executor was killed after a rewrite's slices had been sent. The offload was reported
`failed`, and the earlier write was never served again.

**Cause.** The successor did not know the offload's tag or nodes, so nobody aborted the write. The same held for a
verdict that a dead executor had reported and not yet sent, and for all ranks' executors dying in turn.

**Fix.** An offload is entered in a table in shared memory before its first slice goes, and its verdict before
anybody hears of it from this rank. A successor reports and sends the verdicts that it finds there. It learns the
others from its peers, or alone, and sends those too. The table is a log with two halves, so a kill at any
instruction leaves it whole.

**Test.** `tests/simulated/test_verdict_delivery.py` kills an executor at every twelfth function call of an
offload. `tests/client/test_table.py`. The planted bug `successor_tells_no_node`; the simulation now holds a
successor to its predecessor's verdicts.

**Cost.** Three small writes to shared memory for each offload. The channel has 32 MiB more of address space, of which
about 128 KiB is used. Past about 50,000 open offloads on one rank, further ones are shed.
