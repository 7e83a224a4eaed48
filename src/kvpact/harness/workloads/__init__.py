"""What each replica is asked to do, and when."""
