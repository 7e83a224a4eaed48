from kvpact.migrations.node import PLAIN_FORMAT, upgrade
from kvpact.node.volume.directory import FORMAT_VERSION, HEADER, DataDirectory
from kvpact.protocol.version import OLDEST_LEVEL


def test_a_migration_finishes_no_upgrade(tmp_path):
    DataDirectory(tmp_path, 4096).close()
    header = tmp_path / HEADER
    header.write_text(header.read_text().replace(f":{FORMAT_VERSION},", f":{PLAIN_FORMAT},", 1))
    upgrade(tmp_path, "127.0.0.1:1", None)
    with DataDirectory(tmp_path, 4096) as directory:
        assert directory.level == OLDEST_LEVEL
