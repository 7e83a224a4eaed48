"""The charts of docs/performance.md, and the runs that they show."""
