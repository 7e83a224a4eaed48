def hold_collections() -> None:
    """No garbage collection starts until each hold has been released. A `with` block could not do
    this, since entering one allocates."""

def release_collections() -> None: ...
def release_all() -> None:
    """In a forked child, where the threads that held them are gone."""
