# K200: Calls on vLLM's workers that came faster than the weights were hashed kept every request out

**Found by** an independent test of the engine adapters.

**How it showed.** A monitor called `check_health` every 30 ms, and hashing took 0.1 s. A prompt of 5 tokens had no
answer until the monitor stopped.

**Cause.** Any call that is not known to be read-only puts the weights in doubt, and new requests are held while
they are.

**Fix.** Requests that have been held for three fingerprints in a row, none of which found a change, are let in
without the store. From then on they count like any request that runs during an update. Two more of vLLM's own calls
are known to be read-only.

A first version let them in at once. If a real update came in that very step, they got vLLM's own blocks of the old
weights. So an idle engine first clears its caches, as after an update.

**Test.** `test_calls_that_come_in_every_step_keep_no_request_out` in `tests/engines/test_vllm_weights.py`, and the
one after it.

**Cost.** Under such polling, each step still hashes the weights, and the store is not read.
