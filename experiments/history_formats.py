"""The size of one history in the formats that lost: python experiments/history_formats.py FILE"""

import gzip
import json
import lzma
import sys
from pathlib import Path

from kvpact.harness.history.file import load
from kvpact.harness.history.tables import Table

if __name__ == "__main__":
    path = Path(sys.argv[1])
    history = load(path)
    tables = [life.tables[table] for life in history.lives for table in Table] + [history.nodes]
    lines = "\n".join(json.dumps(row) for rows in tables for row in rows.tolist())
    sizes = {
        "JSON lines, gzip": len(gzip.compress(lines.encode())),
        "binary rows, LZMA": len(lzma.compress(b"".join(t.tobytes() for t in tables), preset=4)),
        "byte planes of columns, LZMA": path.stat().st_size,
    }
    operations = len(history.rows(Table.SUBMITS))
    for name, size in sizes.items():
        print(f"{name:30} {size / operations:5.1f} bytes for each operation on each rank")
