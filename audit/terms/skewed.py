"""The `kvpact` command, with a date that is ahead by its first argument, in seconds."""

import runpy
import sys
import time

if __name__ == "__main__":
    ahead_s, true_date = float(sys.argv.pop(1)), time.time
    time.time = lambda: true_date() + ahead_s
    runpy.run_module("kvpact", run_name="__main__")
