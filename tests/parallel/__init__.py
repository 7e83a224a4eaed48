"""Runs tests side by side, longest first, each on cores of its own. See docs/testing.md."""
