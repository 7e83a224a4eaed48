"""What a block is called: its identity, its place in a chain, and the keys that say so."""
