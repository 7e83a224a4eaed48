"""Keeps a node whose log may lack a ban from serving the blocks that the ban could cover."""
