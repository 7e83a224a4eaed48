"""What a run records: the ranks' `tables`, the `file` of them all, and the joined `outcomes`."""

from kvpact.harness.history.file import History, load, load_all, save

__all__ = ["History", "load", "load_all", "save"]
