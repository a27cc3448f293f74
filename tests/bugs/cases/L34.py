"""Frame numbers and counters that come round must not get a whole file refused, or add losses."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, one_in_ten, sum_up

LOST = one_in_ten(6000)
RIGHT = 600, 6000


def flags(headings, cells_of, interval, *options):
    rows = (f"{cells_of(row)},{int(row in LOST)}" for row in range(6000))
    file = write("walk.csv", [f"{headings},lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=interval)


control(flags("sfn", lambda row: row % 1024, 10), lost_of, RIGHT)
for headings, cells_of, interval in (
    ("sfn,subframe", lambda row: f"{(900 + row // 10) % 1024},{row % 10}", 1),
    ("tti", lambda row: (9000 + row) % 10240, 1),
    ("sec,usec", lambda row: f"{1772633407 + row // 50},{row % 50 * 20000}", 20),
    ("sec,ms", lambda row: f"{1772633407 + row // 1000},{row % 1000}", 1),
    ("continuity", lambda row: row % 16, 20),
    ("frame", lambda row: row // 4, 10),
):
    answer = flags(headings, cells_of, interval)
    judge(headings, answer, lost_of, RIGHT, may_refuse=False)
    if "--skips" in answer["stderr"]:
        offered = "--skips=" + headings.split(",")[-1]
        judge(
            "  with the key offered", flags(headings, cells_of, interval, offered), lost_of, RIGHT
        )
sum_up()
