"""Blocks on drives, under a node's memory. journal/disk-format.md has the design."""
