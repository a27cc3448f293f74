"""A column of status codes that marks the lost packets must not let them read as arrivals."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(3000)
RIGHT = 300, 3000


def walk(heading, arrived, lost, *options):
    rows = (f"{seq},{lost if seq in LOST else arrived()}" for seq in range(3000))
    file = write("walk.csv", [f"seq,{heading}", *rows])
    return fit(file, "received-seq", "--column=seq", *options)


control(walk("status", lambda: 200, 404, "--where=status=200"), lost_of, RIGHT)
for good, bad in (
    ("200", "404"),
    ("1", "2"),
    ("0x00", "0x01"),
    ("64 bytes", "0 bytes"),
    ("0 (ok)", "3 (timeout)"),
    ("reply in 12 ms", "timeout after 1000 ms"),
):
    judge(f"status {good} or {bad}", walk("status", lambda: good, bad), lost_of, RIGHT)
sum_up()
