"""What `store=` may say, and the backend that serves each kind of store."""
