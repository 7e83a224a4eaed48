"""What executors and nodes say to each other, and what its codes and stamps mean."""
