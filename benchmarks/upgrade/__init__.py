"""A rolling upgrade under load."""
