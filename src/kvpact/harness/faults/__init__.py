"""The schedule of faults, and how each is done to the run's own processes."""
