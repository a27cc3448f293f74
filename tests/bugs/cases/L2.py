"""`run` must print its verdict and end, although a client of the live view is slow to ask."""

import socket
import time

from bugs.harness.case import UNSURE, finish
from bugs.harness.library import SMALL
from bugs.harness.runs import Run

LIMIT = 45  # The last deadline is at 6 s, and --wait is 20.


def trial(out, is_slow):
    run = Run(out, SMALL, "--segments", 5, "--wait", 20).on_air()
    start = time.monotonic()
    with socket.create_connection(("127.0.0.1", run.live_port())) as client:
        client.sendall(b"GET /data HTTP/1.1\r\nHost: localhost\r\n" + (b"" if is_slow else b"\r\n"))
        while run.status is None and time.monotonic() < start + LIMIT:
            try:
                if is_slow:
                    client.sendall(b"X-Slow: 1\r\n")
            except OSError:
                is_slow = False
            time.sleep(1)
        return run.status, time.monotonic() - start, len(run.printed)


status, seconds, printed = trial("control", False)
if status is None or printed == 0:
    finish(UNSURE, "the control did not end")
print(f"control: ended after {seconds:.0f} s")
status, seconds, printed = trial("slow", True)
finish(
    int(status is None),
    (
        f"with one slow client: {'still running' if status is None else 'ended'} "
        f"after {seconds:.0f} s, with {printed} bytes of the verdict printed"
    ),
)
