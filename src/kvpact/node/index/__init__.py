"""Which writes a node holds, from their first slice to their eviction."""
