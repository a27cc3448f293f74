"""How much of its limits a test in real time has used. `.ci/margins` lists the narrowest."""

import contextlib
import inspect
import math
import os
from pathlib import Path

# Few faults aim at a narrower window.
STRIKE_WINDOW_S = 0.2


def note(what: str, used: float, limit: float) -> None:
    """Adds a line to the file that LAYERCAST_MARGINS names, if any. It never fails a test."""
    file = os.environ.get("LAYERCAST_MARGINS")
    if not file or not 0 < limit < math.inf:
        return
    test = os.environ.get("LAYERCAST_TEST", "")
    with contextlib.suppress(OSError), open(file, "a", encoding="utf-8") as lines:
        lines.write(f"{used:.3f}\t{limit:.3f}\t{test}\t{what}{_place_in_the_test()}\n")


def note_strike(late_s: float) -> None:
    note("a strike's lateness", late_s, STRIKE_WINDOW_S)


def _place_in_the_test() -> str:
    frame = inspect.currentframe()
    while frame and not Path(frame.f_code.co_filename).name.startswith("test_"):
        frame = frame.f_back
    return f", at {Path(frame.f_code.co_filename).name}:{frame.f_lineno}" if frame else ""
