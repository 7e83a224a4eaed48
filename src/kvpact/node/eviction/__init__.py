"""Which blocks a full node drops."""
