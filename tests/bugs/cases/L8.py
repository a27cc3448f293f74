"""Watching the live page in a browser must cost `run` about a twentieth of a core."""

import time
import urllib.request

from bugs.harness.case import KESTREL, UNSURE, finish
from bugs.harness.commands import sets
from bugs.harness.processes import cpu_seconds
from bugs.harness.runs import Run

BROWSER = "gzip, deflate, br, zstd"  # What Chromium accepts from a loopback address.


def cores(pid, port, encodings):
    """What the process takes while one watcher polls as the page does."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    start, before = time.monotonic(), cpu_seconds(pid)
    while time.monotonic() < start + 10:
        if encodings:
            opener.open(
                urllib.request.Request(
                    f"http://127.0.0.1:{port}/next", headers={"Accept-Encoding": encodings}
                )
            ).read()
        else:
            time.sleep(1)
    return (cpu_seconds(pid) - before) / (time.monotonic() - start)


# Short segments give the chart the steps of an eight minutes' run in a fifth of the time.
options = ["--phones", 200, "--segments", 700, *sets(segment_ms=200, budget=400)]
run = Run("out", KESTREL, *options).on_air()
time.sleep(90)
idle, plain, browser = (
    cores(run.process.pid, run.live_port(), encodings) for encodings in (None, "identity", BROWSER)
)
plain, browser = plain - idle, browser - idle
finish(
    UNSURE if plain > 0.1 else int(browser > 0.125),
    f"one watcher costs {browser:.0%} of a core with a browser's headers, and {plain:.0%} without",
)
