"""The executor's side of the store: batches, the nodes that they go to, and held writes."""
