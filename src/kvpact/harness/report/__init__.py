"""What is said of a run: its figures, and its timeline."""
