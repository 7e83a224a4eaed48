"""Makes a process's clocks lose time, as those of a frozen machine do."""

LOSING_TIME = """
import os, time

def losing(clock):
    def read(*which):
        with open(os.environ["LOST_FILE"]) as file:
            return clock(*which) - float(file.read())
    return read

time.time, time.clock_gettime = losing(time.time), losing(time.clock_gettime)
"""


def losing_time(folder):
    """The process's environment, and a function that sets how many seconds it has lost."""

    def lose(seconds):
        (folder / "draft").write_text(str(seconds))
        (folder / "draft").replace(folder / "lost")

    (folder / "sitecustomize.py").write_text(LOSING_TIME)
    lose(0)
    return {"PYTHONPATH": str(folder), "LOST_FILE": str(folder / "lost")}, lose
