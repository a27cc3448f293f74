"""simulate must end soon after it has its verdict. So the verdict and the page come first, and the
search for advice is left to a process that the kernel ends within 120 s of CPU. `bench/run limits`
has the time.
"""

import contextlib
import json
import math
import resource
import signal

from bugs.harness.case import PROGRAM, ROOT, TMP, conclude, wait_for
from bugs.harness.commands import new_directory
from bugs.harness.processes import children, send, start, words_of

out, printed = new_directory(), TMP / "verdict.json"
with printed.open("w") as file:
    words = [PROGRAM, "simulate", ROOT / "bench/stormy-venue.toml", "--out", out, "--json"]
    simulate = start(words, TMP / "said", stdout=file)


def bounded_searches():
    for pid in children(simulate.pid):
        with contextlib.suppress(ProcessLookupError):
            _, seconds = resource.prlimit(pid, resource.RLIMIT_CPU)
            if "advise" in words_of(pid) and 0 < seconds <= 120:
                yield pid


wait_for(lambda: any(bounded_searches()) or simulate.poll() is not None, math.inf)
searches = list(bounded_searches())
if len(searches) != 1:
    conclude(False, f"{len(searches)} processes searched for advice under a limit")
verdict, has_page = printed.read_text(), (out / "report.html").exists()

send(searches, signal.SIGKILL)  # As the kernel does at the limit.
wait_for(lambda: {*children(simulate.pid)} - {*searches} or simulate.poll() is not None, math.inf)
if simulate.poll() is None:
    conclude(False, "it began another search")
was_whole = verdict == printed.read_text() and json.loads(verdict)["verdict"] == "broken"
said = (TMP / "said").read_text()
conclude(
    was_whole and has_page and simulate.returncode == 1 and "given up" in said,
    f"before the search ended, the verdict was whole: {was_whole}, and the page written: "
    f"{has_page}. Then simulate ended with {simulate.returncode}, and said: {said}",
)
