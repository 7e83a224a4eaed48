"""What a machine remembers of a node's folder (K1171)."""

from pathlib import Path

import pytest

from kvpact.node.volume import sites
from kvpact.node.volume.sites import Site


def test_a_bind_mount_of_a_bare_mount_point_is_no_new_drive(tmp_path, monkeypatch):
    def start_with(root):
        monkeypatch.setattr(sites, "_roots_of_mounts", lambda: {folder: Path(root)})
        (site := Site(folder)).check_mounted()
        site.remember(b"id")

    (folder := tmp_path.resolve() / "disk").mkdir()
    start_with("/kv")
    with pytest.raises(OSError, match="is not mounted"):
        start_with("/mnt/drive/kv")
    start_with("/other")
    (folder / "kvpact.disk").touch()  # the operator has moved the files
    start_with("/mnt/drive/kv")
