"""The report must not say that no phone missed its target while those outside `coverage` did."""

import shutil
import subprocess

from bugs.harness.case import CONTROL, NOT_HERE, TMP, conclude, finish, need, write
from bugs.harness.tables import GROUP, ask

if not shutil.which("chromium"):
    finish(NOT_HERE, "needs chromium")
write("good.txt", [int(at % 50 == 0) for at in range(20_000)])
write("bad.txt", [int(at % 50 < (1 if CONTROL else 49)) for at in range(20_000)])
scenario = write(
    "s.toml",
    f"budget = 100\n[video]\nlayer_kbps = [200]\n{GROUP}coverage = 0.5\n"
    'trace = { file = ["good.txt", "bad.txt"], format = "1-is-lost", interval_ms = 20 }\n',
)
verdict = ask("simulate", scenario, "--out=run")
need(verdict["status"] == 0 and verdict["groups"][0]["share"] == 1, "a judged phone missed")
outside = verdict["groups"][0]["outside_coverage"]
missed = outside["present"] - outside["reached"]
browser = ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={TMP / 'profile'}"]
page = subprocess.run(
    [*browser, "--dump-dom", (TMP / "run/report.html").as_uri()], capture_output=True, text=True
).stdout
header = page.partition("<main")[2].partition("</header>")[0]
need('class="headline"' in header, "the page was not drawn")
denies = "No phone that was present missed it once" in header
conclude(not (denies and missed), f"{missed} present outcomes missed; the page denies it: {denies}")
