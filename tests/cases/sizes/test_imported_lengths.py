"""The guide's step 3, with another length of segment."""

import subprocess

from cases.harness.case import TMP, need
from cases.harness.tables import ask, judge, plan_sizes, rates_of, sum_up
from cases.marks import case


@case("V191")
def test_imported_half_seconds_are_not_planned_as_seconds():
    clip = "-f lavfi -i testsrc2=s=160x96:r=30:d=4 -g 15 -sc_threshold 0 a.mp4"
    subprocess.run(f"ffmpeg -nostdin -v error {clip}".split(), check=True)
    for ms in 500, 1000:
        made = ask("import", "a.mp4", f"--segment-ms={ms}", f"--out={ms}")
        need(made["status"] == 0, "it is not imported")
        table = (TMP / f"{ms}/sizes.csv").rename(TMP / "sizes.csv")
        judge(f"rows of {ms} ms", plan_sizes(table), rates_of, rates_of(made), ms != 1000)
    sum_up()
