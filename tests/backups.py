"""Nodes whose every file, the cache folder too, can be put back to a backup."""

import os
import shutil
import subprocess
import sys
from pathlib import Path


def machine(cluster, folder, *flags):
    env = {"XDG_CACHE_HOME": str(folder / "cache")}
    return cluster.node("4MiB", "--data-dir", folder / "data", *flags, env=env)


def back_up(node):
    """Returns what kills it, and puts its files back."""
    folder = Path(node.env["XDG_CACHE_HOME"]).parent
    node.pause()
    backup = shutil.copytree(folder, folder.with_suffix(".backup"))
    node.resume()

    def restore():
        node.kill()
        shutil.rmtree(folder)
        shutil.copytree(backup, folder)

    return restore


def from_afar(folder, store, *arguments):
    """Runs a command on a machine that no rank runs on."""
    environment = os.environ | {"XDG_CACHE_HOME": str(folder / "operator")}
    command = [sys.executable, "-m", "kvpact", *arguments, "--store", store]
    subprocess.run(command, env=environment, check=True)
