"""A store node."""
