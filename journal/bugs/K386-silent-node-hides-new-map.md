# K386: A silent node hides a new map, and stored blocks are called `absent`

**Found by** an independent test of a store in etcd, under load.

**How it showed.** One node was paused while another was drained. A match hit, and the reload right after it
took 1 s and missed as `absent`, though its range had not moved and its node was healthy: 1 to 3 reloads in 1,000.

**Cause.** The keys named a map that some rank lacked. That rank waits 1 s for it, and asked one node at a time.
A silent one cost 0.8 s, and then came a gap of up to 0.4 s. Keys of an unknown map counted as moved.

**Fix.** While a map is wanted, the next node is asked after 0.1 s of silence, and at once after a refusal.
Earlier questions stay open, so far nodes are heard as before. Passing over nodes that are known to be sick would
not do: a node is not yet sick in its first 0.8 s of silence. A key whose map has still not come misses as
`node_unhealthy`.

**Test.** `tests/membership/test_wanted_map.py`, and `tests/membership/test_keys_of_several_maps.py` for the reason.

**Cost.** A rank that waits for a map may have up to nine links open for it, where it had one.
