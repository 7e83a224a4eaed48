"""The `kvpact` command, with a date that is ahead. Its first argument names a file that has the
seconds as one double, and may be overwritten at any time."""

import mmap
import runpy
import sys
import time
from pathlib import Path

if __name__ == "__main__":
    with Path(sys.argv.pop(1)).open("rb") as file:
        ahead_s = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).cast("d")
    true_date = time.time
    time.time = lambda: true_date() + ahead_s[0]
    runpy.run_module("kvpact", run_name="__main__")
