"""A flag whose heading speaks of loss must not pass for also having "marker" or "retr" in it."""

from bugs.harness.case import need, write
from bugs.harness.tables import fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(15_000)


def read(heading):
    rows = (f"{at},{int(at in LOST)}" for at in range(15_000))
    return fit(write("walk.csv", [f"seq,{heading}", *rows]), "received-seq", "--column=seq")


need(read("failed")["status"] == 2, "a plain mark is not refused")
for heading in "loss_marker", "retry_failed", "dropped_after_retries":
    judge(heading, read(heading), lost_of, (1500, 15_000))
sum_up()
