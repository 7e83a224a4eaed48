"""A node's loop, and its answers to each link's requests."""
