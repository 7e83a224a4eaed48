"""How a rank finds a store's nodes, and follows its map."""
