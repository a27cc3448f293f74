"""A case's folder, its places and its end. It works in a new folder, which ends with it."""

import atexit
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from secrets import token_hex

from cases.harness.processes import end_all
from promises import margins
from promises.history import now
from promises.lab import trial
from promises.lab.witness import Witness

RIGHT, BUG, UNSURE = 0, 1, 2
NOT_HERE = 77  # This machine or user cannot set it up.
ROOT = Path(__file__).resolve().parents[3]
DATA = ROOT / "tests/cases/data"
EXAMPLES = ROOT / "examples"
KESTREL = EXAMPLES / "kestrel-arena.toml"
CROWD = ROOT / "tests/promises/crowd.toml"
PROGRAM = Path(os.environ.get("LAYERCAST", ROOT / "build/layercast")).resolve()
# Some cases can leave their trigger out, and must then be right on any release.
CONTROL = "--control" in sys.argv

_OWNS_FOLDER = "CASE_FOLDER" not in os.environ
TMP = Path(tempfile.gettempdir(), os.environ.get("CASE_FOLDER", f"layercast-{token_hex(4)}"))
_BEGAN = now()
_witness = None


class Unsure(Exception):
    """The case could not tell."""


def finish(status, figure):
    print(figure, flush=True)
    sys.exit(int(status))


def conclude(is_right, figure):
    finish(RIGHT if is_right else BUG, figure)


def need(condition, why):
    if not condition:
        raise Unsure(why)


def need_within(used_s, limit_s, why):
    margins.note(why, used_s, limit_s)
    need(used_s < limit_s, f"{why}: {used_s:.1f} s")


def need_the_machine():
    """A crowd that one timing has sized leaves no room for other tests' use of the caches."""
    need("CASE_IS_ALONE" in os.environ, "it plays a fitted or advised crowd, so mark it alone")


def wait_for(done, limit_s, every_s=0.05):
    began = time.monotonic()
    while not done():
        if time.monotonic() > began + limit_s:
            return False
        time.sleep(every_s)
    margins.note("a wait", time.monotonic() - began, limit_s)
    return True


def write(name, content):
    """Text, or its lines. Returns the file."""
    file = TMP / name
    file.parent.mkdir(parents=True, exist_ok=True)
    text = content if isinstance(content, str) else "".join(f"{line}\n" for line in content)
    file.write_text(text, encoding="utf-8")
    return file


def few_cores():
    """How many there are, for a load that must grow with them."""
    cores = len(os.sched_getaffinity(0))
    need(cores <= 8, "this one fills the machine: start it on at most 8 cores")
    return cores


def enter_namespaces():
    """Starts the case again in the lab's namespaces, where there is nothing but loopback."""
    trial.enter_namespaces()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def _clear_up():
    end_all()
    for stall in _witness.stop() if _witness else []:
        print(f"the machine stalled: {stall.shifted(-_BEGAN)} of the case", flush=True)
    if _OWNS_FOLDER and "CASE_KEEP" in os.environ:
        print(f"its files are in {TMP}")
    elif _OWNS_FOLDER:
        shutil.rmtree(TMP, ignore_errors=True)


def _could_not_tell(kind, error, trace):
    """Python's own status for an exception would say that the bug had shown."""
    if kind is not Unsure:
        traceback.print_exception(error)
    print(f"could not tell: {error}", flush=True)
    _clear_up()
    os._exit(UNSURE)


def _stopped(*_):
    raise Unsure("it was stopped")


def begin() -> None:
    """Makes this process a case's."""
    global _witness
    TMP.mkdir(mode=0o700, exist_ok=not _OWNS_FOLDER)
    sys.argv[0] = os.path.abspath(sys.argv[0])
    os.environ |= {
        "CASE_FOLDER": str(TMP),
        "LAYERCAST": str(PROGRAM),
        "PYTHONPATH": str(ROOT / "tests"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    os.chdir(TMP)
    atexit.register(_clear_up)
    sys.excepthook = _could_not_tell
    signal.signal(signal.SIGTERM, _stopped)
    if _OWNS_FOLDER:
        _witness = Witness()
