"""Where blocks lie in a node's memory."""
