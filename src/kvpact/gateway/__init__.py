"""`Catalog` over HTTP, for routers that are not written in Python."""
