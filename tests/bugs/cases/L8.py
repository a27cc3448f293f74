"""A browser that watches the live page must cause `run` no more work than it has to: answers are
not compressed, polls are paced, and a judgement is reused. A slow machine only does less of each.
"""

import time
import urllib.request

from bugs.harness.case import KESTREL, conclude
from bugs.harness.commands import sets
from bugs.harness.runs import Run

BROWSER = "gzip, deflate, br, zstd"  # What Chromium accepts from a loopback address.
POLL_S, REUSE_S = 1, 0.5

opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
encodings = set()


def get(path):
    address = f"http://127.0.0.1:{run.live_port()}{path}"
    answer = opener.open(urllib.request.Request(address, headers={"Accept-Encoding": BROWSER}))
    encodings.update(answer.headers.get_all("Content-Encoding", []))
    return answer.read()


def ask_again_and_again(path):
    """The answers, and the seconds that they took."""
    start, answers = time.monotonic(), []
    while len(set(answers)) < 6:
        answers.append(get(path))
    return answers, time.monotonic() - start


# With short segments, judgements differ unless they are reused.
options = ["--phones", 200, "--segments", 7000, *sets(segment_ms=200, budget=400), "--force"]
run = Run("out", KESTREL, *options).on_air()
get("/")
get("/worker.js")
polls, polled_s = ask_again_and_again("/next")
answers, asked_s = ask_again_and_again("/data")
judgements = len(set(answers))
conclude(
    not encodings and len(polls) <= polled_s / POLL_S and judgements <= 2 + asked_s / REUSE_S,
    f"compressed with {sorted(encodings)}; {len(polls)} polls in {polled_s:.1f} s; "
    f"{judgements} judgements for {len(answers)} requests in {asked_s:.1f} s",
)
