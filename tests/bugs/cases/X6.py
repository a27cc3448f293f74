"""Of two commands that write one folder, no two may claim success while one's files are lost."""

import subprocess
import sys

from bugs.harness.case import PROGRAM, TMP, UNSURE
from bugs.harness.cluster import FOUR_PHONES
from bugs.harness.processes import start


def together(*commands):
    started = [start([PROGRAM, *words]) for words in commands]
    return [process.wait(100) for process in started]


lost = mixed = 0
for turn in range(3):
    out = TMP / f"study-{turn}"
    statuses = together(
        ["sweep", FOUR_PHONES, "--vary", "budget=40:60:5", "--out", out],
        ["sweep", FOUR_PHONES, "--vary", "group.all.loss=0.1,0.2", "--out", out],
    )
    if 0 not in statuses:
        print(f"neither sweep worked: {statuses}")
        sys.exit(UNSURE)
    lost += statuses == [0, 0]

    out = TMP / f"cluster-{turn}"
    init = [
        "init",
        out,
        "--stores",
        "a,b,c",
        "--towers",
        "d,e",
        "--collectors",
        "f,g,h",
        "--hosts",
        ",".join(f"h{n}" for n in range(500)),
    ]
    statuses = together(init, init)
    if 0 in statuses:
        check = [
            "openssl",
            "verify",
            "-CAfile",
            out / "authority.pem",
            *out.glob("keys/*/certificate.pem"),
        ]
        mixed += statuses == [0, 0] or subprocess.run(check, capture_output=True).returncode != 0
print(
    f"of 3 pairs each: {lost} pairs of sweeps both succeeded with one result left; "
    f"{mixed} pairs of inits both succeeded, or left keys that the authority did not sign"
)
sys.exit(int(lost + mixed > 0))
