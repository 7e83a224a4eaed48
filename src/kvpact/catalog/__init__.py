"""What a router asks of a store, without being a replica."""
