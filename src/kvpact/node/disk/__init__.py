"""Blocks on drives, under a node's memory. No node uses them yet: see journal/disk-format.md."""
