"""Links between processes, and the pump that moves slices over them."""
