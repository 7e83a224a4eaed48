"""Who may use a node's link, and when."""
