"""Wrong clocks and slow disks, for one process at a time. shim.c lists the variables."""

import mmap
import subprocess
from pathlib import Path

from cases.harness.case import TMP, write


def shim_environment(**variables):
    library = TMP / "shim.so"
    if not library.exists():
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return {name: str(value) for name, value in (variables | {"LD_PRELOAD": library}).items()}


def shim(**variables):
    """A prefix for a command."""
    return ["env", *map("=".join, shim_environment(**variables).items())]


def preloading(source):
    """A prefix for a command, which gives it a case's own piece of C."""
    library = TMP / "own-shim.so"
    build = ["cc", "-U_FORTIFY_SOURCE", "-shared", "-fPIC", "-o", library]
    subprocess.run([*build, write("own-shim.c", source)], check=True)
    return ["env", f"LD_PRELOAD={library}"]


class OwnClock:
    """A boot clock that can be put forward, for the processes that start with `prefix`."""

    def __init__(self, name="clock-offset"):
        file = TMP / name
        file.write_bytes(bytes(8))
        with file.open("r+b") as opened:
            self._offset = memoryview(mmap.mmap(opened.fileno(), 8)).cast("q")
        self.prefix = shim(CLOCK_OFFSET=file)

    def put_forward(self, seconds):
        self._offset[0] += round(seconds * 1e9)
