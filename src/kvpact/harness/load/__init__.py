"""A rank's process, which plays a workload through the public API and records what happens."""
