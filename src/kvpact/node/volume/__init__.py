"""What outlives a node's process: its id, its blocks and its logs."""
