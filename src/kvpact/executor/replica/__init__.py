"""What a replica's ranks tell each other beside the agreement, and the links that carry both."""
