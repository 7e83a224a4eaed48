"""A match: the walk that finds a chain's stored prefix, and the plan that it ends in."""
