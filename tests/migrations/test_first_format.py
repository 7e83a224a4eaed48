import pytest

from kvpact.migrations.node import PLAIN_FORMAT, upgrade
from kvpact.node.volume.directory import FORMAT_VERSION, FORMATS, HEADER, DataDirectory
from kvpact.protocol.version import LEVEL, OLDEST_LEVEL


def test_a_migration_finishes_no_upgrade(tmp_path):
    DataDirectory(tmp_path, 4096).close()
    header = tmp_path / HEADER
    header.write_text(header.read_text().replace(f":{FORMAT_VERSION},", f":{PLAIN_FORMAT},", 1))
    upgrade(tmp_path, "127.0.0.1:1", None)
    with DataDirectory(tmp_path, 4096) as directory:
        assert directory.level == OLDEST_LEVEL


@pytest.mark.parametrize("level", sorted(FORMATS))
def test_a_directory_of_each_level_is_marked_for_this_one_in_place(tmp_path, level):
    """Its version gains a digit."""
    with DataDirectory(tmp_path, 4096, first_level=level) as directory:
        node_id, before = directory.id, (tmp_path / HEADER).stat()
        directory.mark_level(LEVEL)
    after = (tmp_path / HEADER).stat()
    assert (after.st_ino, after.st_size) == (before.st_ino, before.st_size)
    with DataDirectory(tmp_path, 4096, first_level=OLDEST_LEVEL) as directory:
        assert (directory.id, directory.level) == (node_id, LEVEL)
